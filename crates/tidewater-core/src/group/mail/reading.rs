//! Taking in a letter, an enclosure at a time.
//!
//! A letter proves who wrote it, and never when. So **mail only adds**: by it nobody is heard, and
//! nothing is saved, settled or written off, nor dropped but by [`refusals`].
//! Its writer vouches for something only while they
//! are cleared, in the very seat that they name.

use std::sync::Arc;

use super::{
    correspondents::{self, Word},
    plan::{self, Left, Told},
    refusals, stock,
};
use crate::{
    api::{Loaded, MAX_MEMBERS},
    codec::{self, Bytes},
    context::Context,
    epochs::{header::EpochTag, winner},
    files::{Label, catalogue::Entry},
    group::{Group, common::Common, offers, taps},
    ids::{FileId, GroupId, PersonId},
    ledger::{Ledger, Offer, book::Linked, pages::Gathered, update::SignedUpdate},
    mail::{
        bundle::{Addressee, Cover},
        inventory::Inventory,
        letter::{Enclosure, Letter, Letterhead},
    },
    messages::{Arrival, Messages, Origin, sealed::Sealed, twins::Place},
    rations::Source,
    seam::{GroupOutput, Output},
    time::Instant,
    tuning,
};

/// A letter that is being read.
pub struct Reading {
    letter: Letter,
    cover: Cover,
    /// The generation of the last seat in its group that the user has deleted.
    given_up: Option<u32>,
    offset: usize,
    enclosures: usize,
    /// A ledger whose pages have all come, and that has not all been taken.
    gathered: Option<Offer>,
    /// When something was last gained.
    gained_at: Instant,
    /// The messages in it that a member has vouched for.
    places: Vec<Place>,
    /// Its inventory, if that is a trusted member's latest.
    inventory: Option<Arc<Inventory>>,
    messages: u64,
    /// The files that its new messages name, since this was last taken.
    pub files: Vec<FileId>,
    /// The files that are in it.
    pub enclosed: Vec<FileId>,
    updates: u64,
    has_news: bool,
    is_astray: bool,
    is_damaged: bool,
    /// Whether to read it again later might give more.
    pub was_short: bool,
}

/// What came of one enclosure.
#[derive(PartialEq)]
enum Taken {
    News,
    Nothing,
    /// It follows something that has not come.
    Astray,
    /// Room, a ration or time was short.
    Short,
}

impl Taken {
    fn news_if(is_new: bool) -> Taken {
        if is_new { Taken::News } else { Taken::Nothing }
    }
}

/// How a reading goes on.
pub enum Progress {
    /// So many more bytes have been read.
    Read(usize),
    /// The same enclosure is to be tried again in a while.
    Stalled,
    Done,
}

impl Reading {
    pub fn new(now: Instant, letter: Letter, cover: Cover, given_up: Option<u32>) -> Reading {
        Reading {
            letter,
            cover,
            given_up,
            offset: 0,
            enclosures: 0,
            gathered: None,
            gained_at: now,
            places: Vec::new(),
            inventory: None,
            messages: 0,
            updates: 0,
            has_news: false,
            is_astray: false,
            is_damaged: false,
            was_short: false,
            files: Vec::new(),
            enclosed: Vec::new(),
        }
    }

    pub fn group(&self) -> GroupId {
        self.letter.head.group
    }

    pub fn writer(&self) -> PersonId {
        self.letter.head.writer
    }

    /// Counts it, now that it is over. Its group may not have come by it.
    pub fn count_in(&self, loaded: &mut Loaded, has_group: bool) {
        loaded.messages += self.messages;
        loaded.updates += self.updates;
        *match () {
            _ if self.is_damaged => &mut loaded.damaged,
            _ if self.is_astray || self.was_short => &mut loaded.incomplete,
            _ if self.has_news => &mut loaded.taken,
            _ if has_group => &mut loaded.nothing_new,
            _ => &mut loaded.not_for_you,
        } += 1;
    }

    fn source(&self, common: &Common) -> Source {
        let Letterhead { writer, seat, .. } = self.letter.head;
        match common.keys.book.seats().stands_under(writer, seat) {
            true => common.source(writer),
            false => Source::Unvouched,
        }
    }
}

impl Group {
    /// Takes in the next enclosure of a letter.
    pub fn read_on(&mut self, cx: &mut Context, it: &mut Reading) -> Progress {
        let next =
            it.letter.enclosure_at(it.offset).filter(|_| it.enclosures < tuning::MOST_ENCLOSURES);
        let Some((enclosure, end)) = next else {
            it.is_damaged |= it.offset < it.letter.enclosures.len();
            return Progress::Done;
        };
        let (common, head) = (&mut self.common, it.letter.head);
        let (was_pending_group, had) = (common.is_pending_group(), it.messages + it.updates);
        common.remember(cx, head.writer);
        let taken = match enclosure {
            Enclosure::Notices(notices) => {
                Taken::news_if(cx.organisation.take_page(&mut cx.records, cx.unix_s, &notices))
            }
            _ if common.is_revoked(cx, head.writer) => Taken::Nothing,
            _ if head.writer == cx.me => look_for_lost_life(cx, common, &head),
            Enclosure::Ledger(page) => take_page(cx, common, it, &page),
            _ if was_pending_group => Taken::Nothing,
            _ if !common.knows(head.writer) => Taken::Astray,
            Enclosure::Leaves(leaves) => {
                let (source, leaves) = (it.source(common), leaves.iter().take(MAX_MEMBERS));
                Taken::news_if(common.keys.take_leaves(&mut cx.local(), leaves, source) > 0)
            }
            Enclosure::Inventory(inventory) => {
                let taken = take_inventory(cx, common, &head, &inventory);
                let is_trusted = common.keys.book.seats().clears_under(head.writer, head.seat);
                it.inventory = (is_trusted && taken == Taken::News).then(|| Arc::new(inventory));
                taken
            }
            Enclosure::Refused(ledgers, heads) => {
                Taken::news_if(refusals::take(cx, common, &head, (&ledgers, heads)))
            }
            Enclosure::Appeal(..) | Enclosure::InTime(..) => Taken::Nothing,
            Enclosure::Epoch(proof, key) => {
                common.keys.learn_carried(&cx.local(), &proof, &key);
                Taken::Nothing
            }
            Enclosure::Head(tag) => take_head(cx, common, &head, tag),
            Enclosure::Messages(messages) => take_messages(cx, common, it, &messages),
            Enclosure::File(id, pieces) => {
                it.enclosed.push(id);
                take_file(cx, common, id, &pieces)
            }
        };
        let named = common.mail.attached.iter().filter(|it| matches!(it.origin, Origin::Shelf(_)));
        it.files.extend(named.map(|it| Label::of(common.id, it.sender, &it.file).id()));
        if taken == Taken::News || it.messages + it.updates > had {
            (it.has_news, it.gained_at) = (true, cx.now);
            common.emit(cx, GroupOutput::Rumour);
        }
        // Nothing waits for the letters of someone who is out, who could write without end.
        let is_heeded = was_pending_group || common.keys.book.hears(head.writer);
        self.mail_read_at = is_heeded.then_some(cx.now).or(self.mail_read_at);
        if was_pending_group && !self.is_pending_group() {
            self.on_first_ledger(cx, head.writer);
        }
        if taken == Taken::Short && is_heeded && cx.now - it.gained_at < tuning::MAIL_STALL {
            return Progress::Stalled;
        }
        it.is_astray |= taken == Taken::Astray;
        it.was_short |= taken == Taken::Short;
        (it.enclosures, it.gathered) = (it.enclosures + 1, None);
        Progress::Read(end - std::mem::replace(&mut it.offset, end))
    }

    /// A letter from a bag has been read. If all who are away can read it there, nobody need repeat it.
    pub fn note_lying(&self, cx: &Context, read: &Reading, left: &mut Left) {
        let common = &self.common;
        if let Some(inventory) = read.inventory.clone() {
            left.told = Some(Told { cover: read.cover.clone(), inventory, is_last: true });
        }
        let away = self.away(cx).into_iter().filter(|&it| it != read.writer());
        let has_slot = |key| read.cover.slot_for(Addressee::Group(common.id), key).is_some();
        if !read.places.is_empty()
            && left.lying.len() < tuning::MOST_LYING
            && away
                .filter_map(|it| common.keys.leaves.get(it))
                .all(|it| it.mail_key.is_none() || it.mail_keys().any(has_slot))
        {
            left.lying.extend(&read.places);
            for places in read.places.chunk_by(|one, next| one.0 == next.0) {
                let shelf = common.mail.archive.shelf(&cx.records, places[0].0);
                let roster = shelf.and_then(|it| it.roster(&cx.records, &common.keys.keyring));
                let own = roster.and_then(|it| it.position(cx.me));
                places.iter().filter(|it| Some(it.1) == own).for_each(|&it| left.custody.add(it));
            }
        }
    }
}

/// A letter of this node's own, of a run or with a serial that its disk lacks, shows that to be an image.
fn look_for_lost_life(cx: &mut Context, common: &Common, head: &Letterhead) -> Taken {
    let group = (common.id, common.is_in_doubt());
    let is_image = !common.is_pending_group()
        && (head.card == cx.own.profile().card && head.serial > plan::last_serial(&cx.records)
            || cx.lives.take_marks(&cx.identity, &mut cx.records, group, &[head.mark]));
    if is_image {
        cx.on_image_found();
    }
    Taken::news_if(is_image)
}

fn take_page(cx: &mut Context, common: &mut Common, it: &mut Reading, page: &Offer) -> Taken {
    let head = it.letter.head;
    if !Word::Ledger.is_new(&cx.records, &head) || common.quota.refuses(page) {
        return Taken::Nothing;
    } else if common.keys.book.puts_off(cx.now, cx.me, head.writer) {
        return Taken::Short;
    }
    let mut gather = || {
        let room = common.quota.room_to_gather(cx, &common.keys.book);
        common.keys.book.gather(&cx.records, cx.now, cx.me, (head.writer, page), room)
    };
    // The first try may only clear away the pages of a letter whose end was lost.
    let gathered = match it.gathered.take().map_or_else(&mut gather, Gathered::Offer) {
        Gathered::Astray => gather(),
        gathered => gathered,
    };
    let offer = match gathered {
        Gathered::Offer(offer) => Offer { seat: head.seat, ..offer },
        Gathered::More => return Taken::Nothing,
        Gathered::Astray => return Taken::Astray,
    };
    let taken = take_offer(cx, common, it, offer.clone());
    if taken == Taken::Nothing && common.knows(head.writer) {
        Word::Ledger.note(&mut cx.records, &head);
    }
    it.gathered = Some(offer);
    taken
}

/// Takes a whole ledger. What is new shows in the reading's count.
fn take_offer(cx: &mut Context, common: &mut Common, it: &mut Reading, offer: Offer) -> Taken {
    let (writer, me) = (it.writer(), cx.me);
    let is_invitation = !common.seats(me) && invites_this_disk(cx, common, it.given_up, &offer);
    if common.is_pending_group() && !is_invitation {
        return Taken::Nothing;
    }
    let is_in_seat = common.keys.book.seats().stands_under(writer, offer.seat);
    let voucher = if is_in_seat || is_invitation { writer } else { PersonId::default() };
    let room = common.quota.room_to_unfold(cx, &common.keys.book);
    let heads = offer.heads.clone();
    let ask = |cx: &mut Context, common: &mut Common, theirs: &Ledger| {
        taps::on_refused(cx, common, (writer, false), theirs);
    };
    let (mut new, mut is_trimmed) = (Vec::<SignedUpdate>::new(), false);
    match common.keys.book.link(&mut cx.records, cx.now, (me, voucher), offer, room) {
        Linked::Offer(whole) => {
            let mut offer = common.quota.trim(cx, &common.keys.book, it.source(common), &whole);
            is_trimmed = offer.updates.len() < whole.updates.len();
            // Only by its heads could a ledger make this one drop anything.
            offer.heads.retain(|_| is_invitation);
            new = offers::take(cx, common, voucher, &offer);
            if new.is_empty()
                && !common.keys.book.has_all(&cx.records, &heads)
                && let Some(theirs) = common.keys.book.theirs(cx.now, me, &whole)
            {
                is_in_seat.then(|| refusals::note(cx, common.id, writer, Some(whole.digest())));
                ask(cx, common, &theirs);
            }
        }
        Linked::Apart(offer, theirs) if is_invitation && common.quota.has_room_for(cx, &theirs) => {
            let (bootstrap_peer, theirs) = ((writer, false), (&offer, &*theirs));
            new = common.keys.book.start_over(&mut cx.records, cx.now, me, bootstrap_peer, theirs);
            common.keys.book.profiles().for_each(|profile| cx.emit(Output::Profile(profile)));
        }
        Linked::Refused(_, theirs) => ask(cx, common, &theirs),
        Linked::Apart(..) | Linked::PutOff => {}
    }
    common.on_updates(cx, &new);
    it.updates += new.len() as u64;
    if !heads.is_empty() && common.keys.book.has_all(&cx.records, &heads) {
        refusals::note(cx, common.id, writer, None);
        Taken::Nothing
    } else if !new.is_empty() || is_trimmed || common.keys.book.puts_off(cx.now, me, voucher) {
        Taken::Short
    } else {
        Taken::Astray
    }
}

/// Whether a ledger has a join that is new here, names this disk's card, and gives a later seat than any
/// that the user has deleted. Otherwise an old letter could bring a group back as it was long ago.
fn invites_this_disk(cx: &Context, common: &Common, given_up: Option<u32>, offer: &Offer) -> bool {
    offer.updates.iter().any(|update| {
        let mut own = update.invites().iter().filter(|it| it.profile.person == cx.me);
        own.any(|it| it.profile.card == cx.own.profile().card && Some(it.generation) > given_up)
            && !common.keys.book.has_all(&cx.records, &[update.id()])
    })
}

/// An inventory shows that a message has *reached* its writer. That is no receipt: the disk may be long lost.
fn take_inventory(
    cx: &mut Context,
    common: &mut Common,
    head: &Letterhead,
    inventory: &Inventory,
) -> Taken {
    if !Word::Inventory.is_new(&cx.records, head)
        || codec::encode(inventory).len() > tuning::MOST_INVENTORY_BYTES
    {
        return Taken::Nothing;
    } else if !common.quota.takes_messages(cx) {
        return Taken::Short;
    }
    Word::Inventory.note(&mut cx.records, head);
    correspondents::keep(&mut cx.records, cx.unix_s, head, inventory);
    let Messages { outbox, archive, .. } = &mut common.mail;
    let shows = |records: &_, place| correspondents::shows(records, archive, inventory, place);
    outbox.on_reached(&mut cx.records, head.writer, common.keys.book.seats().standing(), shows);
    // They have found this node out of reach, which it may not have noticed.
    if common.seats(head.writer) {
        common.emit(cx, GroupOutput::TellAgain(head.writer));
    }
    Taken::News
}

/// A head is a claim only with all that it takes to enter it. Nobody could be asked for the rest.
fn take_head(cx: &mut Context, common: &mut Common, head: &Letterhead, tag: EpochTag) -> Taken {
    let keys = &mut common.keys;
    if !keys.book.seats().stands_under(head.writer, head.seat)
        || !keys.book.seats().stands(cx.me)
        || !Word::Head.is_new(&cx.records, head)
        || !winner::beats(tag, keys.head.tag())
    {
        return Taken::Nothing;
    }
    let known = keys.keyring.recent(tag).filter(|it| it.own_key().is_some());
    if !known.is_some_and(|it| keys.book.holds_all(&it.epoch.header.ledger)) {
        return Taken::Astray;
    }
    Word::Head.note(&mut cx.records, head);
    keys.claims.on_commit(cx.now, head.writer, tag);
    Taken::News
}

fn take_messages(
    cx: &mut Context,
    common: &mut Common,
    it: &mut Reading,
    messages: &[Sealed],
) -> Taken {
    if messages.len() > tuning::MESSAGES_ENCLOSED {
        it.is_damaged = true;
        return Taken::Nothing;
    } else if !common.quota.takes_messages(cx) {
        return Taken::Short;
    }
    let (source, mut new, mut taken) = (it.source(common), Vec::new(), Taken::Nothing);
    let (Common { keys, mail, .. }, mut held) = (&mut *common, Vec::new());
    for sealed in messages {
        let Some(known) = keys.keyring.get(&cx.records, cx.now, sealed.envelope.epoch) else {
            taken = Taken::Astray;
            break;
        };
        // Much of what comes unasked is here already, and a signature is most of the work.
        let is_held = mail.archive.holds(&cx.records, &sealed.envelope)
            && mail.archive.twin_of(&cx.records, &known, sealed).is_none();
        let mut receive =
            || mail.receive(&mut cx.records, cx.now, keys, known.clone(), sealed, source);
        match if is_held { Arrival::AlreadyHeld } else { receive() } {
            Arrival::New => new.push(sealed.envelope.place()),
            Arrival::AlreadyHeld => held.push(sealed.envelope.place()),
            Arrival::Refused => taken = Taken::Short,
        }
    }
    if source != Source::Unvouched && taken == Taken::Nothing {
        it.places.extend(held.iter().chain(&new));
    }
    it.messages += new.len() as u64;
    if !new.is_empty() {
        common.on_message(cx);
        common.emit(cx, GroupOutput::Backlog(it.writer(), new));
    }
    taken
}

fn take_file(cx: &mut Context, common: &Common, id: FileId, pieces: &[Bytes]) -> Taken {
    let entry = Entry::load(&cx.records, common.id, id);
    let Some(Entry { label, .. }) = entry.filter(|it| stock::wants(cx, common, it)) else {
        return Taken::Nothing;
    };
    if !cx.vault.ask_for_room(&cx.records, cx.now, &label) {
        return Taken::Short;
    }
    let mut rest = pieces.iter().take(label.pieces().into()).skip(cx.vault.held(id).into());
    _ = rest.all(|piece| cx.vault.append(&mut cx.records, cx.now, &label, piece));
    cx.vault.is_filed(&mut cx.records, id);
    if cx.vault.is_whole(id) { Taken::News } else { Taken::Astray }
}
