//! Putting what has been [planned](super::plan) in bundles, one at a time.
//!
//! Who may read each is decided only as it is sealed, so a removal that comes meanwhile counts.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use super::{
    LeftFiles,
    custody::Custody,
    identity_keys, is_reader,
    plan::{Class, Left},
    refusals, stock,
};
use crate::{
    codec,
    context::Context,
    epochs::{
        header::{Epoch, EpochTag},
        keyring::Known,
        proof::{Proof, RosterCode},
    },
    files::catalogue::Entry,
    group::{Group, common::Common},
    ids::{FileId, MessageId, Number, PersonId},
    ledger::{Offer, pages::Bookmark},
    mail::{
        bundle::{Addressee, Bundle, Contents},
        inventory::{Inventory, Stock},
        letter::{Enclosure, Letter, Letterhead},
        talk::Order,
    },
    messages::twins::Place,
    ranges::Ranges,
    tuning,
};

/// All that one group writes at one time, in the order in which it is to be read.
pub struct Consignment {
    pub(super) head: Letterhead,
    /// How many more bytes it may take.
    pub(super) room: usize,
    pub(super) newcomers: Vec<PersonId>,
    pub(super) news: VecDeque<News>,
    pub(super) goods: Goods,
    pub(super) inventory: Option<(Vec<PersonId>, Arc<Inventory>)>,
    /// The same once it has been written.
    pub(super) last_inventory: Option<(Vec<PersonId>, Arc<Inventory>)>,
    /// What this node had when it was planned.
    pub(super) own: Arc<Inventory>,
    /// What lies in the bag once all of it does.
    pub(super) left: Left,
}

impl Consignment {
    /// All but its files has been written. They come next, if it has any.
    pub fn turn_to_files(&mut self) -> bool {
        let (mut room, goods) = (self.room, &mut self.goods);
        (goods.is_at_files, goods.parcels) = (true, VecDeque::new());
        for ((_, epoch), mut files) in std::mem::take(&mut goods.files).into_iter().rev() {
            files.sort_by_key(|it| it.file.0.2.count);
            // Those that lie there take their room too, or older ones would come and push them out.
            let fits = |it: &&Lacked| {
                let rest = room.saturating_sub(it.bytes);
                std::mem::replace(&mut room, rest) > 0
            };
            let due = files.iter().rev().take_while(fits).filter(|it| !it.is_left);
            let mut files = Vec::from_iter(due.map(|it| it.file));
            files.reverse();
            goods.parcels.push_back(Parcel { is_head: false, files, ..Parcel::head(epoch) });
        }
        goods.parcels.retain(|it| !it.is_empty());
        !goods.parcels.is_empty()
    }

    /// A carrier has taken one of its bundles, and given it this number.
    pub fn on_taken(&mut self, written: &Written, order: Order) {
        if written.is_for_group && !written.is_standing && !written.has_files {
            self.left.custody.first.get_or_insert(order);
        }
    }

    /// Has its inventory written once more, after the files.
    pub fn repeat_inventory(&mut self) {
        self.inventory = self.last_inventory.take();
    }

    /// What lies in the bag once all that has been written does. That must be all but files.
    pub fn left(&self) -> Left {
        debug_assert!(self.goods.is_at_files, "messages count as left only once all of them are");
        let owed = self.goods.parcels.iter().flat_map(|it| &it.files).map(|it| it.1);
        self.left.without(&self.own, owed.collect())
    }
}

/// A bundle. It must not leave before the next sync.
pub struct Written {
    pub bytes: Vec<u8>,
    /// Whether it is an inventory, and so makes the last needless.
    pub is_standing: bool,
    /// Whether it has files, and so no messages.
    pub has_files: bool,
    /// Whether it is under the group's label.
    is_for_group: bool,
    /// Those to whom it gives keys.
    given_to: Vec<PersonId>,
}

impl Group {
    /// The next bundle of a consignment. It stops before the files, until [`Consignment::turn_to_files`].
    pub fn write_on(&mut self, cx: &mut Context, it: &mut Consignment) -> Option<Written> {
        if !self.may_write(cx) {
            (it.left, it.goods.files) = Default::default();
            return None;
        }
        let (common, mut letter) = (&mut self.common, Letter::new(it.head));
        let (mut addressee, mut given_to, mut is_standing) =
            (Addressee::Group(common.id), Vec::new(), false);
        let mut print = None;
        // Half a ledger is of no use, so one that has been begun is finished.
        it.news.retain(|news| it.room > 0 || news.has_begun);
        let readers = if let Some(newcomer) = it.newcomers.pop() {
            addressee = Addressee::Newcomer(newcomer);
            identity_keys([newcomer])
        } else if let Some(mut news) = it.news.pop_front() {
            let keys =
                identity_keys(news.to.iter().copied().filter(|&it| !common.is_revoked(cx, it)));
            print = Some(stock::news(cx, common));
            if !news.fill(cx, common, &mut letter) {
                it.news.push_front(news);
            }
            keys
        } else if it.room > 0
            && let Some(readers) = it.goods.fill(cx, common, &mut it.left, &mut letter)
        {
            it.left.files.add(&std::mem::take(&mut it.goods.enclosed), it.head.serial);
            given_to = readers.iter().map(|it| it.0).collect();
            readers
        } else {
            let (to, inventory) = it.last_inventory.insert(it.inventory.take()?).clone();
            refusals::enclosure(cx, common).inspect(|it| letter.enclose(it));
            letter.enclose(&Enclosure::Inventory(Inventory::clone(&inventory)));
            is_standing = true;
            // The writer's own slot is for an old image of its disk.
            identity_keys(to.into_iter().filter(|&it| is_reader(cx, common, it)).chain([cx.me]))
        };
        let keys = Vec::from_iter(readers.iter().map(|it| it.1));
        let contents = match (given_to.is_empty(), it.goods.is_at_files) {
            (true, _) => Contents::News,
            (false, false) => Contents::Messages,
            (false, true) => Contents::Files,
        };
        debug_assert!(contents != Contents::News || !letter.has_goods(), "news goes to anyone");
        let bundle = Bundle::seal_with_news(
            &cx.identity,
            (&letter, contents),
            print,
            (addressee, &keys),
            &mut cx.rng,
        );
        let theirs = organisations(common, readers.iter().map(|it| it.0));
        let usual = cx.organisation.id().or(theirs.values().next().copied());
        let tabs = usual.map(|usual| {
            bundle.tabs(|it| theirs.get(&it).copied().unwrap_or(usual), (addressee, &readers))
        });
        let bytes = [codec::encode(&bundle), tabs.unwrap_or_default()].concat();
        it.room = it.room.saturating_sub(bytes.len());
        let (has_files, is_for_group) =
            (contents == Contents::Files, addressee == Addressee::Group(common.id));
        Some(Written { bytes, is_standing, has_files, is_for_group, given_to })
    }

    /// Whether a bundle that has yet to leave is still for nobody who has been removed.
    pub fn may_hand_over(&self, cx: &Context, written: &Written) -> bool {
        self.may_write(cx) && written.given_to.iter().all(|&it| is_reader(cx, &self.common, it))
    }
}

/// Whose revocation would be of each of these people. What the ledger has counts first, since a thief can't change it.
fn organisations(
    common: &Common,
    people: impl Iterator<Item = PersonId>,
) -> BTreeMap<PersonId, PersonId> {
    let (book, people, mut all) = (&common.keys.book, BTreeSet::from_iter(people), BTreeMap::new());
    for profile in book.named().chain(book.profiles()).filter(|it| people.contains(&it.person)) {
        if let Some(organisation) = profile.organisation() {
            all.entry(profile.person).or_insert(organisation);
        }
    }
    all
}

/// The notices, updates and leaves that some readers lack.
pub struct News {
    pub to: Vec<PersonId>,
    theirs: Arc<Inventory>,
    bookmark: Bookmark,
    /// It stands for where their ledger ends, and for the leaves and notices that they lack.
    lack: [u8; 16],
    has_begun: bool,
    /// Whether they lack any update.
    pub has_updates: bool,
}

impl News {
    /// For these people, if there are any, and this inventory lacks anything.
    pub fn of(
        cx: &Context,
        Common { keys, .. }: &Common,
        to: Vec<PersonId>,
        theirs: &Arc<Inventory>,
    ) -> Option<News> {
        to.first()?;
        let leaves = keys.leaves.beyond(&keys.book, &theirs.leaves);
        let notices = Vec::from_iter(cx.organisation.beyond(&theirs.notices).map(|it| it.id()));
        let has_updates =
            keys.book.heads().iter().any(|it| !theirs.bookmark.landmarks.contains(it));
        let is_due = has_updates || !leaves.is_empty() || !notices.is_empty();
        let bookmark = Bookmark { resume: None, start: None, ..theirs.bookmark.clone() };
        let lack = codec::hash("mail lack", &(&bookmark, leaves, notices));
        let theirs = theirs.clone();
        is_due.then_some(News { to, theirs, bookmark, lack, has_begun: false, has_updates })
    }

    /// Whether the same letters would serve another's readers.
    pub fn is_like(&self, other: &News) -> bool {
        self.lack == other.lack
    }

    /// Encloses the next of it, and says whether that is all.
    fn fill(&mut self, cx: &Context, common: &Common, letter: &mut Letter) -> bool {
        let (book, leaves) = (&common.keys.book, &common.keys.leaves);
        if !std::mem::replace(&mut self.has_begun, true) {
            let notices = Vec::from_iter(cx.organisation.beyond(&self.theirs.notices).cloned());
            for page in notices.chunks(tuning::NOTICE_PAGE) {
                (!is_full(letter)).then(|| letter.enclose(&Enclosure::Notices(page.to_vec())));
            }
        }
        // Without a bookmark, the pages begin before the join of the one whom they are served to.
        let eldest = self.to.iter().min_by_key(|&&it| book.seats().joined_at(it));
        let eldest = eldest.copied().unwrap_or_default();
        while !is_full(letter) {
            let request = (eldest, &self.bookmark);
            let page =
                book.serve(&cx.records, request, letter.head.seat, tuning::LEDGER_PAGE_BYTES);
            self.bookmark.resume = page.updates.last().map(|it| it.id()).or(self.bookmark.resume);
            self.bookmark.start =
                page.start.as_ref().map(|it| (it.root, it.offset + it.summary.len() as u32));
            let is_last = !page.heads.is_empty();
            letter.enclose(&Enclosure::Ledger(page));
            if is_last {
                let lacking =
                    common.seats(eldest).then(|| leaves.beyond(book, &self.theirs.leaves));
                letter.enclose(&Enclosure::Leaves(lacking.unwrap_or_default()));
                return true;
            }
        }
        false
    }
}

/// The keys, messages and files that anyone lacks. All who lack anything get all that they may read.
pub struct Goods {
    /// Each bundle begins with it, so that a carrier can't hand in messages without the removal before them.
    pub tail: Option<Offer>,
    /// Whether all of them are taken to have this node's ledger, and so can work out its roster.
    pub have_ledger: bool,
    pub to: Vec<PersonId>,
    /// By how much some of their wall clocks are known to be ahead.
    pub leads_s: BTreeMap<PersonId, u64>,
    pub classes: Vec<Class>,
    pub parcels: VecDeque<Parcel>,
    pub lying: BTreeSet<Place>,
    /// Files go after all messages, since they may not fit: those that most classes lack first, then the newest.
    pub files: BTreeMap<(usize, EpochTag), Vec<Lacked>>,
    /// The messages that go without their files.
    pub too_large: Vec<MessageId>,
    /// Whether only those are left. They get bundles of their own, which a full bag drops first.
    pub is_at_files: bool,
    /// The files in the letter that is being filled.
    pub enclosed: Vec<FileId>,
}

/// A file that someone lacks.
pub struct Lacked {
    file: (Place, FileId),
    bytes: usize,
    /// Whether it lies in the bag for all who do.
    is_left: bool,
}

/// Those of one epoch.
pub struct Parcel {
    epoch: EpochTag,
    is_head: bool,
    /// Whether it has calls for help. Their bundle has no other message, so that it is soon handed over.
    is_sos: bool,
    /// Its shelf and the classes that lack some of it, until it has been gone through.
    unsorted: Option<(Stock, Vec<usize>)>,
    messages: VecDeque<Place>,
    files: Vec<(Place, FileId)>,
}

impl Goods {
    /// Encloses the next epochs, for as long as the same people may read them by the same mail keys. Returns those.
    fn fill(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        left: &mut Left,
        letter: &mut Letter,
    ) -> Option<Vec<(PersonId, [u8; 32])>> {
        let (mut readers, mut base) = (None, None::<Arc<Epoch>>);
        let mut has_sos = false;
        while !is_full(letter) {
            let Some(parcel) = self.parcels.front_mut().filter(|it| it.is_sos || !has_sos) else {
                break;
            };
            for (lacking, file) in
                parcel.sort(cx, common, &self.classes, (&self.lying, &left.files))
            {
                self.files.entry((lacking, parcel.epoch)).or_default().push(file);
            }
            let known = common.keys.keyring.get(&cx.records, cx.now, parcel.epoch);
            if let Some(known) = known.filter(|_| !parcel.is_empty())
                && let Some(key) = known.own_key()
                && let admitted = admitted(cx, common, &known, (&self.to, &self.leads_s))
                && !admitted.is_empty()
            {
                if *readers.get_or_insert_with(|| admitted.clone()) != admitted {
                    break;
                }
                if let Some(tail) = self.tail.as_ref().filter(|_| base.is_none()) {
                    letter.enclose(&Enclosure::Ledger(tail.clone()));
                }
                #[cfg(feature = "forensics")]
                admitted.iter().for_each(|it| crate::epochs::handovers::note(it.0, key));
                let (keys, last) = (&common.keys, base.replace(known.epoch.clone()));
                let mut roster = RosterCode::explicit(&known.epoch, last.as_deref());
                if last.is_none() {
                    // The bundle that has the ledger may be lost, or left behind by the very person.
                    let out = keys.ousted.tell(&keys.book, None);
                    let is_present = known.epoch.header.ledger == keys.book.heads()
                        && known.epoch.roster[..] == *keys.book.seats().standing();
                    roster = match self.have_ledger && is_present && out.is_empty() {
                        true => RosterCode::implicit(&known.epoch, None),
                        false => roster.explained(out),
                    };
                }
                let proof = Proof {
                    header: known.epoch.header.clone(),
                    roster,
                    key: None,
                    newer_leaf: None,
                };
                letter.enclose(&Enclosure::Epoch(proof, key.clone()));
                debug_assert!(!self.is_at_files || parcel.messages.is_empty());
                has_sos |= parcel.is_sos;
                self.enclosed.extend(parcel.fill(cx, common, &known, (letter, &mut left.custody)));
            } else {
                self.parcels.pop_front();
            }
        }
        readers
    }
}

/// Those of these people who are listed now, and whom the door admits to an epoch, each with the mail key for that.
fn admitted(
    cx: &Context,
    common: &Common,
    known: &Known,
    (people, leads_s): (&[PersonId], &BTreeMap<PersonId, u64>),
) -> Vec<(PersonId, [u8; 32])> {
    let keys = &common.keys;
    let is_exposed = common.losses.is_exposed(&keys.book);
    let is_admitted = |&person: &PersonId| {
        is_reader(cx, common, person)
            // A thief and its puppet can make a successor key, who is removed with them in a moment.
            && (!is_exposed || keys.keyring.successor_keys.former_keys(person).is_empty())
            && keys.leaves.get(person).is_some_and(|leaf| keys.admits(&cx.records, &known.epoch, leaf))
    };
    let with_key = |person| {
        let unix_s = cx.unix_s.saturating_add(leads_s.get(&person).copied().unwrap_or(0));
        Some((person, keys.leaves.get(person)?.mail_key_for(known.epoch.header.keep_s, unix_s)?))
    };
    people.iter().copied().filter(is_admitted).filter_map(with_key).collect()
}

impl Parcel {
    pub fn head(epoch: EpochTag) -> Parcel {
        Parcel {
            epoch,
            is_head: true,
            is_sos: false,
            unsorted: None,
            messages: VecDeque::new(),
            files: Vec::new(),
        }
    }

    pub fn shelf(shelf: Stock, lacking: Vec<usize>, files: Vec<(Place, FileId)>) -> Parcel {
        Parcel {
            is_head: false,
            unsorted: Some((shelf, lacking)),
            files,
            ..Parcel::head(shelf.epoch)
        }
    }

    pub fn sos(epoch: EpochTag, messages: Vec<Place>) -> Parcel {
        Parcel { is_head: false, is_sos: true, messages: messages.into(), ..Parcel::head(epoch) }
    }

    fn is_empty(&self) -> bool {
        !self.is_head && self.messages.is_empty() && self.files.is_empty()
    }

    /// Finds the messages that are to go. It gives up its files, each with how many classes lack it.
    fn sort(
        &mut self,
        cx: &Context,
        common: &Common,
        classes: &[Class],
        (lying, left): (&BTreeSet<Place>, &LeftFiles),
    ) -> Vec<(usize, Lacked)> {
        let Some((shelf, lacking)) = self.unsorted.take() else { return Vec::new() };
        let (classes, none) = (lacking.iter().map(|&at| &classes[at]), Ranges::default());
        for held in common.mail.archive.held(&cx.records, self.epoch) {
            let place = |count| (self.epoch, held.sender, Number { run: held.run, count });
            let mut counts = BTreeSet::new();
            for Class { have, .. } in classes.clone().filter(|it| !it.covers(&shelf)) {
                let first = have
                    .iter()
                    .find_map(|it| it.held.get(&self.epoch)?.get(&(held.sender, held.run)));
                let rest = held.counts.without(first.unwrap_or(&none));
                counts.extend(rest.filter(|&count| !have.iter().any(|it| it.names(place(count)))));
            }
            self.messages.extend(counts.into_iter().map(place).filter(|it| !lying.contains(it)));
        }
        let lacks = |class: &Class, (place, file): (Place, FileId)| {
            let has_message = class.covers(&shelf) || class.have.iter().any(|it| it.names(place));
            class.have[0].files.contains(&file) || !has_message && !lying.contains(&place)
        };
        let counted = |file: (Place, FileId)| {
            let lacking = Vec::from_iter(classes.clone().filter(|it| lacks(it, file)));
            lacking.first()?;
            let bytes = Entry::load(&cx.records, common.id, file.1)?.label.blob_bytes();
            let is_left =
                lacking.iter().flat_map(|it| &it.people).all(|&it| left.lies_for(file.1, it));
            Some((lacking.len(), Lacked { file, bytes, is_left }))
        };
        self.files.drain(..).filter_map(counted).collect()
    }

    /// Encloses the next of it, and returns the files among that.
    fn fill(
        &mut self,
        cx: &mut Context,
        common: &Common,
        known: &Known,
        (letter, custody): (&mut Letter, &mut Custody),
    ) -> Vec<FileId> {
        let own = known.epoch.roster.position(cx.me);
        if std::mem::take(&mut self.is_head) {
            letter.enclose(&Enclosure::Head(self.epoch));
        }
        while !self.messages.is_empty() && !is_full(letter) {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < tuning::PAGE_BYTES
                && batch.len() < tuning::MESSAGES_ENCLOSED
                && let Some(place) = self.messages.pop_front()
            {
                let sealed = common.mail.archive.get(&cx.records, known, place);
                (sealed.is_some() && Some(place.1) == own).then(|| custody.add(place));
                batch.extend(sealed.inspect(|it| bytes += it.bytes()));
            }
            letter.enclose(&Enclosure::Messages(batch));
        }
        let mut enclosed = Vec::new();
        while let Some((_, id)) = self.files.pop_if(|_| !is_full(letter)) {
            let count = Entry::load(&cx.records, common.id, id).map_or(0, |it| it.label.pieces());
            let pieces = (0..count).map_while(|piece| cx.vault.read(id, piece));
            letter.enclose(&Enclosure::File(id, pieces.map(Into::into).collect()));
            enclosed.push(id);
        }
        enclosed
    }
}

fn is_full(letter: &Letter) -> bool {
    letter.enclosures.len() >= tuning::FULL_BUNDLE_BYTES
}
