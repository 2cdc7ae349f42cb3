//! What has counted here, and turns out to have been written after its sender's removal.
//!
//! A member who has not heard of a removal takes its person's messages in good faith. If the removal then
//! [disputes](Book::disputes) one, that member keeps it only if it had it before the removal's date, and else marks it after all.
//! What any member keeps, the others get by [appeal](super::appeals), and so does its sender who is back. So it
//! counts everywhere or nowhere. A wrong clock that is not [found out](super::datings) can change which, and not that all agree.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    appeals, archive,
    datings::Datings,
    inbox::{Desk, Inbox},
    log, markers, outdated, pins,
    quotes::Quote,
    search,
    twins::Place,
    versions,
};
use crate::{
    api::{Happening, Message, Pick, SeatState},
    ids::{GroupId, Number, PersonId, UpdateId},
    ledger::{
        LedgerDigest,
        book::{Book, Word},
        update::{Action, SignedUpdate},
    },
    records::{Key, Logged, Marks, Pointer, Records, Table, Told},
    tuning,
};

/// The removals that have been held against one group's messages in this run.
#[derive(Default)]
pub struct Afterwords {
    ledger: Option<(LedgerDigest, u32)>,
    reviewed: BTreeSet<UpdateId>,
    pub datings: Datings,
    /// Those of them that have put someone out for cause, each with its date, and have yet to be held against the answers.
    pub expulsions: Vec<(UpdateId, PersonId, u64)>,
}

/// The row of a removal that had not seen all that was here, with what has been marked for it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Review {
    removal: UpdateId,
    author: PersonId,
    seat: (PersonId, u32),
    marked: Vec<Place>,
}

impl Afterwords {
    pub fn poll(&mut self, desk: &mut Desk, inbox: &mut Inbox, me: PersonId) {
        for (removal, signed_unix_s) in self.datings.take_ended(desk.now) {
            let is_held = removal.ends().is_some_and(|(person, generation)| {
                let mut all = desk.keys.book.all_removals(desk.records, person, generation);
                all.any(|it| it.id() == removal.id())
            });
            if is_held {
                conclude(desk, inbox, me, &removal, signed_unix_s);
                self.expulsions.extend(expulsion(&desk.keys.book, me, &removal, signed_unix_s));
            }
            self.ledger = None;
        }
        let book = &desk.keys.book;
        let ledger = Some((book.digest(), book.origin()));
        if std::mem::replace(&mut self.ledger, ledger) == ledger {
            return;
        }
        let Some(seat) = book.seats().standing_seat(me) else { return };
        let own = seat.generation.checked_sub(1).map(|it| book.all_removals(desk.records, me, it));
        let others = book.updates().filter(|it| it.trusts_until().is_some()).cloned();
        let removals = Vec::from_iter(others.chain(own.into_iter().flatten()));
        let ids = removals.iter().map(|it| it.id()).collect();
        let reviewed = std::mem::replace(&mut self.reviewed, ids);
        for removal in removals.iter().filter(|it| !reviewed.contains(&it.id())) {
            review(desk, inbox, &mut self.datings, me, removal);
            if !self.datings.is_open(removal.id()) {
                self.expulsions.extend(expulsion(&desk.keys.book, me, removal, 0));
            }
        }
        let all = reviews_key(desk.keys.book.group());
        for it in desk.records.scan::<Review>(&all, usize::MAX) {
            let book = &desk.keys.book;
            // The sender was a thief's victim, or the removal has fallen.
            if book.seats().clears(it.seat.0)
                && (book.is_distrusted(it.author) || !book.seats().has_ended(it.seat.0, it.seat.1))
            {
                it.marked.iter().for_each(|&place| _ = appeals::uphold(desk, place, Word::Aware));
                desk.records.delete(&all.clone().and(it.removal.0));
                inbox.has_extended = true;
            }
        }
    }
}

/// A removal's ID, person and date, if it is of another and for cause, and they have had no seat since.
fn expulsion(
    book: &Book,
    me: PersonId,
    removal: &SignedUpdate,
    signed_unix_s: u64,
) -> Option<(UpdateId, PersonId, u64)> {
    let (person, generation) = removal.ends()?;
    (person != me
        && removal.is_for_cause()
        && book.is_distrusted(person)
        && book.seats().get(person)?.generation == generation)
        .then_some((removal.id(), person, removal.trusts_until()?.max(signed_unix_s)))
}

/// Holds a removal against the messages that are here, unless that has been done.
pub(super) fn review(
    desk: &mut Desk,
    inbox: &mut Inbox,
    datings: &mut Datings,
    me: PersonId,
    removal: &SignedUpdate,
) -> Option<()> {
    let (person, _) = removal.ends().filter(|_| !datings.is_open(removal.id()))?;
    let done = reviewed_key(desk.keys.book.group(), removal.id());
    let is_open = |it: &Number| !removal.has_seen(*it) && (person == me || removal.suspects(*it));
    (!desk.records.has(&done) && inbox.last_given(desk.records, person).iter().any(is_open))
        .then_some(())?;
    if person == me {
        desk.records.put(&done, &());
        appeal_own(desk, inbox, me, removal);
    } else if is_worth_dating(desk, me, removal) {
        datings.open(desk.records, desk.now, removal);
    } else {
        conclude(desk, inbox, me, removal, 0);
    }
    Some(())
}

/// Whether something would be undone by another member's clock. In a large group hundreds would ask at once.
fn is_worth_dating(desk: &mut Desk, me: PersonId, removal: &SignedUpdate) -> bool {
    let (seats, group) = (desk.keys.book.seats(), desk.keys.book.group());
    matches!(removal.action, Action::Remove { loss: None, .. })
        && removal.author != me
        && seats.clears(removal.author)
        && seats.standing().len() <= tuning::MOST_HEARD_IN_PERSON + 1
        && came_too_late(desk, removal, 0).into_iter().flatten().any(|(place, _)| {
            let message = archive::message_at(desk.records, group, place);
            message.is_some_and(|(_, it)| !it.after_removal && !it.extensions.is_empty())
        })
}

/// Marks and undoes what came too late for another's removal, which was not signed before that time.
fn conclude(
    desk: &mut Desk,
    inbox: &mut Inbox,
    me: PersonId,
    removal: &SignedUpdate,
    signed_unix_s: u64,
) -> Option<()> {
    let ((person, generation), group, id) = (removal.ends()?, desk.keys.book.group(), removal.id());
    debug_assert!(!desk.records.has(&reviewed_key(group, id)), "a removal is reviewed once");
    desk.records.put(&reviewed_key(group, id), &());
    let (mut marked, mut undone) = (Vec::new(), Vec::new());
    for (place, pointer) in came_too_late(desk, removal, signed_unix_s)? {
        if let Some(message) = mark(desk, inbox, place, pointer) {
            marked.push(place);
            undone.extend((!message.extensions.is_empty()).then_some((place, message)));
        }
    }
    undo(desk.records, &desk.keys.book, me, &undone);
    if !marked.is_empty() {
        let row =
            Review { removal: id, author: removal.author, seat: (person, generation), marked };
        desk.records.put(&reviews_key(group).and(id.0), &row);
    }
    Some(())
}

/// The messages that a removal disputes, and that came here after its date. The order of events outweighs
/// the clocks: what came before one that it has seen, or well before word of its author's join, was in time.
/// Nor does its time of coming say anything of one that has been cleared on another's word.
fn came_too_late(
    Desk { records, keys, .. }: &mut Desk,
    removal: &SignedUpdate,
    signed_unix_s: u64,
) -> Option<Vec<(Place, Pointer)>> {
    let (book, seat) = (&keys.book, removal.ends()?);
    let until = removal.trusts_until()?.max(signed_unix_s);
    let (mut late, mut upheld, unix_s) = (BTreeMap::new(), BTreeSet::new(), records.unix_s);
    search::visit(records, book.group(), Pick::Period(until..u64::MAX), |records, event| {
        let at = event.at_unix_s.filter(|&it| it >= until)?;
        if let Happening::Seat(it) = &event.what
            && (it.person, it.state) == (removal.author, SeatState::Standing)
            && Some(at + tuning::SEPARATE_NEWS_S) < unix_s
        {
            late.clear();
        }
        event.what.latest_message().filter(|it| it.sender == seat.0)?;
        (event.cursor > log::deleted_up_to(records, book.group())).then_some(())?;
        let Logged::Message(pointer) = records.logged(event.cursor)? else { return None };
        let (epoch, quote) = log::Reader::new(records).quote(event.cursor)?;
        let envelope = Some(quote.sealed.envelope).filter(|it| it.generation == seat.1)?;
        if pointer.told == Told::Cleared {
            upheld.insert(envelope.place());
        } else if removal.has_seen(envelope.number) {
            late.clear();
        } else if book.disputes(removal, (seat.0, seat.1, envelope.number), &epoch.roster) {
            late.insert(envelope.place(), (event.cursor, pointer));
        }
        Some(())
    });
    let mut late = Vec::from_iter(late.into_iter().filter(|it| !upheld.contains(&it.0)));
    late.sort_by_key(|it| it.1.0);
    Some(late.into_iter().map(|(place, (_, pointer))| (place, pointer)).collect())
}

/// Takes back this node's word for a message, and tells the client, unless another removal vouches for it.
fn mark(desk: &mut Desk, inbox: &mut Inbox, place: Place, pointer: Pointer) -> Option<Message> {
    let mut letter = desk.fetch(place).filter(|it| it.sealed.is_in_time)?;
    let (book, group) = (&desk.keys.book, desk.keys.book.group());
    let (_, mut message) = archive::message_at(desk.records, group, place)?;
    let named = (message.sender, letter.sealed.envelope.generation, place.2);
    let word = (Word::Unaware, &letter.known.epoch.roster[..]);
    book.is_after_removal(desk.records, named, word).then_some(())?;
    letter.sealed.is_in_time = false;
    desk.archive.rewrite(desk.records, &letter);
    pointer.marks.inspect(|it| it.put_on(&mut message));
    (message.epoch, message.after_removal) = (Some(letter.known.epoch.id), true);
    let pointer = Pointer { told: Told::Marked, marks: Some(Marks::of(&message)), ..pointer };
    desk.records.emit_as(group, pointer.told.of(message.clone()), |_| Logged::Message(pointer));
    inbox.keep_for_review(desk.records, book, &letter);
    inbox.has_extended = true;
    Some(message)
}

/// Asks members about those of this node's own that its removal had not seen.
fn appeal_own(desk: &mut Desk, inbox: &mut Inbox, me: PersonId, removal: &SignedUpdate) {
    let (Desk { records, keys, archive, .. }, mut places) = (&*desk, Vec::new());
    for shelf in archive.shelves_for((records, &keys.keyring), me, None) {
        let position = shelf.roster(records, &keys.keyring).and_then(|it| it.position(me));
        for held in position.into_iter().flat_map(|it| archive.runs_of(records, shelf.epoch, it)) {
            let none = Default::default();
            let numbers = held.counts.without(&none).map(|count| Number { run: held.run, count });
            let unseen = numbers.filter(|&it| !removal.has_seen(it));
            places.extend(unseen.map(|it| (shelf.epoch, held.sender, it)));
        }
    }
    for place in places {
        if let Some(letter) = desk.fetch(place) {
            inbox.appeals.note_own(desk.records, &desk.keys.book, &letter);
        }
    }
}

/// Takes back what some messages have done to the brief, the map and the orders. What they had replaced is
/// found by reading the group's whole log, so it is for rare use.
pub(super) fn undo(records: &mut Records, book: &Book, me: PersonId, all: &[(Place, Message)]) {
    let (group, mut originals, mut has_pin) = (book.group(), BTreeSet::new(), false);
    for (place, message) in all {
        has_pin |= pins::undo(records, group, message);
        versions::undo(records, group, message);
        markers::undo(records, group, message, *place);
        outdated::forget_marks(records, group, message, *place);
        originals.extend(message.revision().map(|it| it.of).into_iter().chain(message.unmarks()));
    }
    for (place, message) in all {
        super::heed(records, group, &Message { after_removal: true, ..message.clone() }, *place);
    }
    if originals.is_empty() && !has_pin {
        return;
    }
    search::visit(records, group, Pick::All, |records, event| {
        let it = event.what.message().filter(|it| !it.extensions.is_empty())?;
        let original = it.unmarks().unwrap_or(it.version(group).original);
        (originals.contains(&original) || has_pin && pins::is_one(it)).then_some(())?;
        let (epoch, quote) = log::Reader::new(records).quote(event.cursor)?;
        counts(records, book, me, (&epoch.roster, &quote)).then_some(())?;
        let place = quote.sealed.envelope.place();
        super::heed(records, group, &Message { after_removal: false, ..it.clone() }, place);
        (event.cursor <= log::deleted_up_to(records, group))
            .then(|| markers::hide(records, group, it))
    });
}

/// Whether a message of the archive, which was sent to these readers, counts now. Its first event may say otherwise.
pub fn counts(
    records: &Records,
    book: &Book,
    me: PersonId,
    (readers, Quote { author, sealed, .. }): (&[PersonId], &Quote),
) -> bool {
    let named = (*author, sealed.envelope.generation, sealed.envelope.number);
    match *author == me {
        true => !appeals::is_lost(records, book.group(), sealed.envelope.place()),
        false => sealed.is_in_time || !book.is_after_removal(records, named, (Word::None, readers)),
    }
}

fn reviewed_key(group: GroupId, removal: UpdateId) -> Key {
    Key::of(Table::Marked, group).and("reviewed").and(removal.0)
}

fn reviews_key(group: GroupId) -> Key {
    Key::of(Table::Marked, group).and("marked for")
}
