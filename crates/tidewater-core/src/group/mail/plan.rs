//! Who is written to, and what each lacks.
//!
//! A reader is taken to have what its last inventory says, and what has been left for it in this very
//! bag since. So each new inventory has all that it still lacks written again, and no loss is for good.
//!
//! One with no inventory here is taken to have been [`Told`] the news by the writer before.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use super::{
    correspondents::{self, Correspondent},
    custody::Custody,
    left_files::LeftFiles,
    mail_key, stock,
    writing::{Consignment, Goods, News, Parcel},
};
use crate::{
    codec,
    context::Context,
    epochs::{header::EpochTag, winner},
    files::{catalogue::Entry, vault},
    group::{
        common::Common,
        files::{handovers, ranks},
    },
    identity,
    ids::{FileId, MessageId, PersonId},
    ledger::{Offer, pages::Bookmark},
    mail::{
        bundle::{Addressee, Cover},
        inventory::{Inventory, Print, Stock},
        letter::Letterhead,
        talk::Order,
    },
    messages::{Origin, archive::Archive, sos, twins::Place},
    records::{Key, Records, Table},
    seam::View,
    tuning::{self, Postage},
};

/// What lies in one bag for one group.
#[derive(Clone, Default)]
pub struct Left {
    /// By reader: what was known of them then, and what this node had when it last wrote for them.
    pub(super) readers: BTreeMap<PersonId, (Print, Arc<Inventory>)>,
    /// The latest of those inventories.
    pub(super) latest: Option<Arc<Inventory>>,
    /// What this node's inventory there was written for.
    occasion: Option<Print>,
    /// The messages that someone else has just been seen to have left there for all who are away.
    pub(super) lying: BTreeSet<Place>,
    /// The last inventory that has been read there.
    pub(super) told: Option<Told>,
    pub(super) custody: Custody,
    /// Earlier runs may have left some of them.
    pub files: LeftFiles,
}

impl Left {
    /// Whether a bag lacks some of it, given the oldest bundle of this node's that it has.
    pub fn has_lost_some(&self, oldest: Option<Order>) -> bool {
        self.custody.first.is_some_and(|first| oldest.is_none_or(|it| first < it))
    }

    /// The same while these files have yet to go. Those for whom `own` was written are taken to ask for them.
    pub(super) fn without(&self, own: &Arc<Inventory>, files: Vec<FileId>) -> Left {
        let mut left = self.clone();
        if !files.is_empty() {
            let files = [files, own.files.clone()].concat();
            let asking = Arc::new(Inventory { files, ..Inventory::clone(own) });
            let served = left.readers.values_mut().filter(|it| Arc::ptr_eq(&it.1, own));
            served.for_each(|it| it.1 = asking.clone());
            (left.latest, left.occasion) = (Some(asking), None);
        }
        left
    }
}

/// Another member's inventory in a bag. It comes last, so all the news that it lists lies there for its readers.
#[derive(Clone)]
pub struct Told {
    pub cover: Cover,
    pub inventory: Arc<Inventory>,
    /// Whether this node has written nothing there since.
    pub is_last: bool,
}

/// Readers who are taken to have the same.
pub struct Class {
    pub people: Vec<PersonId>,
    /// They have whatever any of these has. The first is the latest.
    pub have: Vec<Arc<Inventory>>,
}

impl Class {
    pub fn covers(&self, shelf: &Stock) -> bool {
        self.have.iter().any(|it| it.covers(shelf))
    }

    /// Whether they are known to have a message, or it is too old for mail.
    fn has(&self, records: &Records, archive: &Archive, place: Place) -> bool {
        let shows = |it: &Arc<Inventory>| {
            Some(place.0) < it.floor || correspondents::shows(records, archive, it, place)
        };
        self.have.iter().any(shows)
    }

    /// About how many of a shelf's messages they lack, if they lack any.
    fn shortfall(&self, shelf: &Stock) -> u64 {
        let held = self.have.iter().filter_map(|it| it.held.get(&shelf.epoch));
        let counts =
            held.map(|runs| runs.values().fold(0, |sum, it| it.count().saturating_add(sum)));
        shelf.count.saturating_sub(counts.max().unwrap_or(0) as u64)
    }
}

/// Whether there is anything to write for these members that has not been `left` already.
pub fn is_due(cx: &Context, common: &Common, members: &[PersonId], left: &Left) -> bool {
    let known = current(cx, common);
    let is_served = |person| {
        left.readers.get(&person).is_some_and(|(then, own)| {
            let has_file = common.seats(person) && has_gained_a_file(cx, own);
            *then == basis(common, &known, person) && !has_file
        })
    };
    !members.is_empty() && left.occasion != Some(occasion(cx, common, &known, members))
        || !members.iter().copied().chain(untold(cx, common, &known)).all(is_served)
}

/// Whether a file has come that an inventory of this node's asks for.
fn has_gained_a_file(cx: &Context, own: &Inventory) -> bool {
    own.files.iter().any(|&it| cx.vault.is_whole(it))
}

/// Those who are out and don't know it. They are told once, by the ledger alone.
fn untold(
    cx: &Context,
    common: &Common,
    known: &BTreeMap<PersonId, Correspondent>,
) -> impl Iterator<Item = PersonId> {
    known.values().filter(|it| !common.seats(it.person) && is_fresh(cx, it)).map(|it| it.person)
}

/// Works out what that is.
pub fn consign(
    cx: &mut Context,
    common: &mut Common,
    members: Vec<PersonId>,
    left: &mut Left,
    postage: Postage,
) -> Option<Consignment> {
    let lying = std::mem::take(&mut left.lying);
    is_due(cx, common, &members, left).then_some(())?;
    let known = current(cx, common);
    left.readers.retain(|&person, (then, _)| *then == basis(common, &known, person));
    common.renew_mail_key(cx);

    let shelves = stock::shelves(cx, common);
    let guess = Arc::new(stock::all_but_newest(cx, common, &shelves, postage.unasked));
    let formers = untold(cx, common, &known).filter(|it| !left.readers.contains_key(it)).collect();
    let [classes, formers] =
        [&members, &formers].map(|people| classify(cx, common, (&known, left, &guess), people));
    let theirs = Vec::from_iter(classes.iter().flat_map(|it| &it.have).map(|it| &**it));
    let own = Arc::new(stock::inventory(cx, common, &shelves, &theirs));

    let occasion = Some(occasion(cx, common, &known, &members));
    // The occasion leaves out files, and the writer of the next ones waits to hear that these have come.
    let has_file = left.latest.as_ref().is_some_and(|it| has_gained_a_file(cx, it));
    let mut readers = left.readers.clone();
    for &person in classes.iter().chain(&formers).flat_map(|it| &it.people) {
        readers.insert(person, (basis(common, &known, person), own.clone()));
    }
    let may_not_know = |it: &PersonId| {
        !is_settled_in(common, *it) && !known.contains_key(it) && !left.readers.contains_key(it)
    };
    let mut news = news(cx, common, (&known, left), &classes);
    let have_ledger = news.iter().all(|it| !it.has_updates);
    let told = left.told.clone().map(|it| Told { is_last: false, ..it });
    news.extend(
        formers.iter().filter_map(|it| News::of(cx, common, it.people.clone(), &it.have[0])),
    );
    let head = letterhead(cx, common);
    let (mut files, people) = (left.files.clone(), classes.iter().flat_map(|it| &it.people));
    files.turn_to(people.map(|&it| (it, basis(common, &known, it))), head.serial);
    Some(Consignment {
        head,
        own: own.clone(),
        last_inventory: None,
        room: postage.bytes,
        newcomers: members.iter().copied().filter(may_not_know).collect(),
        news: news.into(),
        goods: Goods {
            tail: tail(cx, common, &head, &own),
            have_ledger,
            leads_s: known.values().map(|it| (it.person, it.lead_s())).collect(),
            ..goods(cx, common, classes, (&shelves, postage), lying)
        },
        inventory: (!members.is_empty() && (occasion != left.occasion || has_file))
            .then_some((members, own.clone())),
        left: Left {
            readers,
            latest: Some(own),
            occasion,
            lying: BTreeSet::new(),
            told,
            custody: left.custody.clone(),
            files,
        },
    })
}

/// The correspondents who spoke in the seat that they have now, or have none now and did not know.
fn current(cx: &Context, common: &Common) -> BTreeMap<PersonId, Correspondent> {
    let seats = common.keys.book.seats();
    let is_current = |it: &Correspondent| {
        it.seat.is_some()
            && (seats.stands_under(it.person, it.seat) || !seats.stands(it.person))
            && !common.is_revoked(cx, it.person)
    };
    let all = correspondents::all(&cx.records, common.id).into_iter();
    all.filter(is_current).map(|it| (it.person, it)).collect()
}

/// Whether an inventory is recent, and its owner has not been heard in person since.
fn is_fresh(cx: &Context, it: &Correspondent) -> bool {
    let age_s = cx.unix_s.abs_diff(it.came_unix_s);
    age_s < tuning::INVENTORY_LIFE_S
        && cx.view().heard_at(it.person).is_none_or(|at| (cx.now - at).as_secs() >= age_s)
}

/// When this changes, what has been left for someone counts no more.
fn basis(common: &Common, known: &BTreeMap<PersonId, Correspondent>, person: PersonId) -> Print {
    let seat = common.keys.book.seats().standing_seat(person).map(|it| it.generation);
    let serial = known.get(&person).map(|it| it.serial);
    codec::hash("mail basis", &(seat, serial, mail_key(common, person)))
}

/// An inventory is written when this changes. It has the others' states and not their serials, so
/// each of their changes gets an answer, and an answer gets none.
fn occasion(
    cx: &Context,
    common: &Common,
    known: &BTreeMap<PersonId, Correspondent>,
    members: &[PersonId],
) -> Print {
    let theirs = Vec::from_iter(known.values().map(|it| it.state));
    let day = cx.unix_s / tuning::INVENTORY_LIFE_S;
    let is_touched = common.quota.accepted_seat().is_some();
    codec::hash("mail occasion", &(stock::state(cx, common), theirs, members, day, is_touched))
}

fn classify(
    cx: &Context,
    common: &Common,
    (known, left, guess): (&BTreeMap<PersonId, Correspondent>, &Left, &Arc<Inventory>),
    people: &[PersonId],
) -> Vec<Class> {
    let mut classes = Vec::<Class>::new();
    for &person in people {
        let (known, left) = (known.get(&person), left.readers.get(&person).map(|it| it.1.clone()));
        let said = known.and_then(|_| correspondents::inventory_of(&cx.records, common.id, person));
        let is_sure = left.is_some() || said.is_some() && known.is_some_and(|it| is_fresh(cx, it));
        let guess = (!is_sure).then(|| guess.clone());
        let have = Vec::from_iter([left, said.map(Arc::new), guess].into_iter().flatten());
        let is_same =
            |it: &&mut Class| it.have.iter().map(Arc::as_ptr).eq(have.iter().map(Arc::as_ptr));
        match classes.iter_mut().find(is_same) {
            Some(class) => class.people.push(person),
            None => classes.push(Class { people: vec![person], have }),
        }
    }
    classes
}

/// One piece of news for all who lack the same.
fn news(
    cx: &Context,
    common: &Common,
    (known, left): (&BTreeMap<PersonId, Correspondent>, &Left),
    classes: &[Class],
) -> Vec<News> {
    let told = left.told.as_ref();
    let is_told = |&person: &PersonId| {
        let covers = |Told { cover, is_last, .. }: &Told| {
            let has_slot = |key| cover.slot_for(Addressee::Group(common.id), key).is_some();
            (*is_last || !left.readers.contains_key(&person))
                && identity::link_key(person).is_some_and(has_slot)
        };
        // Another's word never outweighs a reader's own, nor stands for one who may be unable to give any.
        !known.contains_key(&person) && is_settled_in(common, person) && told.is_some_and(covers)
    };
    let mut all = Vec::<News>::new();
    for class in classes {
        let (others, rest): (Vec<_>, _) = class.people.iter().copied().partition(is_told);
        let by_others = told.map(|it| (others, &it.inventory));
        for (to, theirs) in by_others.into_iter().chain([(rest, &class.have[0])]) {
            let Some(new) = News::of(cx, common, to, theirs) else { continue };
            match all.iter_mut().find(|it| it.is_like(&new)) {
                Some(same) => same.to.extend(new.to),
                None => all.push(new),
            }
        }
    }
    all
}

/// Whether someone has shown that they know of their seat. One who has been invited again may have deleted the group.
fn is_settled_in(common: &Common, person: PersonId) -> bool {
    let is_back = common.keys.book.seats().get(person).is_some_and(|seat| seat.generation > 0);
    !is_back && common.keys.leaves.get(person).is_some()
}

/// The head, any SOS, and then the shelves that someone lacks, oldest first. If not all fit, the newest go.
fn goods(
    cx: &Context,
    common: &Common,
    mut classes: Vec<Class>,
    (shelves, postage): (&[Stock], Postage),
    mut lying: BTreeSet<Place>,
) -> Goods {
    let Common { keys, mail, .. } = common;
    classes.iter_mut().for_each(|it| it.people.retain(|&it| mail_key(common, it).is_some()));
    classes.retain(|it| !it.people.is_empty());
    let mut files = files_by_epoch(cx, common, &classes);
    let too_large = too_large(cx, common, &classes);
    let (mut parcels, mut needy) = (VecDeque::new(), BTreeSet::new());
    let mut room = postage.bytes as u64 / tuning::USUAL_MESSAGE_BYTES;
    for shelf in shelves {
        let files = files.remove(&shelf.epoch).unwrap_or_default();
        let lacks = |it: &Class| {
            !it.covers(shelf) || files.iter().any(|(_, file)| it.have[0].files.contains(file))
        };
        let mut lacking = Vec::from_iter((0..classes.len()).filter(|&at| lacks(&classes[at])));
        let roster =
            || mail.archive.shelf(&cx.records, shelf.epoch)?.roster(&cx.records, &keys.keyring);
        let Some(roster) = lacking.first().and_then(|_| roster()) else { continue };
        lacking
            .retain(|&at| classes[at].people.iter().any(|&it| keys.keyring.is_reader(&roster, it)));
        let Some(count) = lacking.iter().map(|&at| classes[at].shortfall(shelf)).max() else {
            continue;
        };
        needy.extend(lacking.iter().copied());
        parcels.push_front(Parcel::shelf(*shelf, lacking, files));
        room = room.saturating_sub(count);
        if room == 0 {
            break;
        }
    }
    let calls = sos_lacked(cx, common, (&classes, &lying), &mut needy);
    for (epoch, places) in calls {
        lying.extend(&places);
        parcels.push_front(Parcel::sos(epoch, places));
    }
    if let Some(head) = keys.head.tag() {
        let behind = (0..classes.len()).filter(|&at| winner::beats(head, classes[at].have[0].head));
        if behind.map(|at| needy.insert(at)).count() > 0 {
            parcels.push_front(Parcel::head(head));
        }
    }
    let to = needy.into_iter().flat_map(|at| classes[at].people.clone()).collect();
    Goods {
        to,
        classes,
        parcels,
        lying,
        files: BTreeMap::new(),
        too_large,
        is_at_files: false,
        enclosed: Vec::new(),
        tail: None,
        have_ledger: false,
        leads_s: BTreeMap::new(),
    }
}

/// The messages of calls for help that some reader lacks, by epoch. Such classes are added to the `needy`.
fn sos_lacked(
    cx: &Context,
    Common { id, keys, mail, .. }: &Common,
    (classes, lying): (&[Class], &BTreeSet<Place>),
    needy: &mut BTreeSet<usize>,
) -> BTreeMap<EpochTag, Vec<Place>> {
    let mut lacked = BTreeMap::<_, Vec<_>>::new();
    for place in sos::places(&cx.records, *id).filter(|it| !lying.contains(it)) {
        let shelf = mail.archive.shelf(&cx.records, place.0);
        let Some(roster) = shelf.and_then(|it| it.roster(&cx.records, &keys.keyring)) else {
            continue;
        };
        let lacks = |class: &Class| {
            class.people.iter().any(|&it| keys.keyring.is_reader(&roster, it))
                && !class.has(&cx.records, &mail.archive, place)
        };
        let lacking = (0..classes.len()).filter(|&at| lacks(&classes[at]));
        if lacking.map(|at| needy.insert(at)).count() > 0 {
            lacked.entry(place.0).or_default().push(place);
        }
    }
    lacked
}

/// The ledger's last few updates, as a page that ends it.
fn tail(cx: &Context, common: &Common, head: &Letterhead, own: &Inventory) -> Option<Offer> {
    let (book, landmarks) = (&common.keys.book, &own.bookmark.landmarks);
    let pages = (book.heads().len()..landmarks.len()).map(|from| {
        let bookmark = Bookmark { landmarks: landmarks[from..].to_vec(), ..own.bookmark.clone() };
        book.serve(&cx.records, (cx.me, &bookmark), head.seat, tuning::LEDGER_TAIL_BYTES)
    });
    let is_short = |it: &Offer| codec::encode(it).len() <= tuning::LEDGER_TAIL_BYTES;
    pages.take_while(|it| !it.heads.is_empty() && is_short(it)).last()
}

/// The small files that are here in full, each with the place of its message. One that is asked for also
/// goes with the handovers that may quote it, whose readers can't read that.
fn files_by_epoch(
    cx: &Context,
    common: &Common,
    classes: &[Class],
) -> BTreeMap<EpochTag, Vec<(Place, FileId)>> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    for entry in stock::small_files(cx, common).filter(|it| cx.vault.is_whole(it.label.id())) {
        let (id, mut places) = (entry.label.id(), BTreeSet::from_iter(ranks::places(&entry)));
        let askers =
            classes.iter().filter(|it| it.have[0].files.contains(&id)).flat_map(|it| &it.people);
        for asker in
            askers.filter(|&&it| ranks::rosters(cx, common, &entry).all(|own| !own.lists(it)))
        {
            let mut handed = handovers::of(cx, &entry).into_iter();
            places.extend(handed.find(|it| it.to.contains(asker)).map(|it| it.place));
        }
        places.into_iter().for_each(|place| files.entry(place.0).or_default().push((place, id)));
    }
    files
}

/// The messages that someone is not known to have, and whose files can't go by mail.
fn too_large(cx: &Context, common: &Common, classes: &[Class]) -> Vec<MessageId> {
    let is_lacked =
        |place| classes.iter().any(|it| !it.has(&cx.records, &common.mail.archive, place));
    let large = Entry::all(&cx.records, common.id).filter(|it| !vault::is_small(&it.label));
    let messages = large.flat_map(|it| it.messages);
    messages
        .filter(|it| matches!(it.1, Origin::Shelf(place) if is_lacked(place)))
        .map(|it| it.0)
        .collect()
}

fn letterhead(cx: &mut Context, common: &Common) -> Letterhead {
    // The time takes an old image, which does not know that it is one, past its lost life.
    let serial = (last_serial(&cx.records) + 1).max(cx.unix_s);
    cx.records.put(&serial_key(), &serial);
    let seat = common.keys.book.seats().standing_seat(cx.me).map(|it| it.join);
    let (card, mark) = (cx.own.profile().card, cx.lives.mark);
    Letterhead { group: common.id, writer: cx.me, seat, card, mark, serial }
}

/// That of the last letter that this disk has written, in any group.
pub fn last_serial(records: &Records) -> u64 {
    records.get(&serial_key()).unwrap_or(0)
}

fn serial_key() -> Key {
    Key::own(Table::Mail).and("serial")
}
