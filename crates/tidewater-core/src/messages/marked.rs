//! Takes the mark `after_removal` off messages whose sender's join was only slow to come, or who was
//! in question, doubted or out, and has the same seat after all.
//!
//! A message waits for the updates that its epoch names, but not for ever, since they may be on no
//! disk. Once they are here, it is judged as it would have been had it waited. A thief whose victim is
//! invited again gains nothing: what it wrote under an epoch of the old seat stays marked.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{appeals, inbox::Desk, log};
use crate::{
    epochs::{header::EpochTag, keyring::Known},
    ids::{GroupId, PersonId},
    ledger::{
        Ledger, LedgerDigest,
        book::{Book, Word},
    },
    records::{Key, Logged, Marks, Pointer, Records, Table, Told},
    tuning,
};

/// The marks of one group that may yet prove wrong.
pub struct Marked {
    group: GroupId,
    senders: BTreeMap<PersonId, Sender>,
    /// The ledger and the questions that they were last held against.
    ledger: Option<(LedgerDigest, Vec<PersonId>)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sender {
    person: PersonId,
    /// Their messages' epochs, each with the generation of the sender's last seat at the time.
    epochs: Vec<(EpochTag, Option<u32>)>,
}

impl Marked {
    pub fn load(group: GroupId, records: &Records) -> Marked {
        let senders: Vec<Sender> = records.scan(&senders_key(group), usize::MAX);
        let senders = senders.into_iter().map(|it| (it.person, it)).collect();
        Marked { group, senders, ledger: None }
    }

    /// About how many bytes it takes.
    pub fn weight(&self) -> u64 {
        let weight = |it: &Sender| size_of::<(PersonId, Sender)>() + size_of_val(&it.epochs[..]);
        self.senders.values().map(weight).sum::<usize>() as u64
    }

    /// The last event has brought a marked message, which was written in the seat of this generation.
    pub fn note(
        &mut self,
        records: &mut Records,
        book: &Book,
        (person, written_in): (PersonId, u32),
        known: &Known,
    ) {
        let generation = generation_of(book, person);
        // The seat that it was written in may stand again: by a tap, or since its removal falls.
        let is_final = generation > Some(written_in)
            && !book.is_in_question(person)
            && !book.seats().doubts(person);
        if is_final && book.has_all(records, &known.epoch.header.ledger) {
            return;
        }
        let sender = self.senders.entry(person).or_insert(Sender { person, epochs: Vec::new() });
        let tag = known.epoch.tag();
        if sender.epochs.iter().all(|it| it.0 != tag) {
            if sender.epochs.len() >= tuning::MOST_MARKED_EPOCHS {
                return;
            }
            sender.epochs.push((tag, generation));
            records.put(&senders_key(self.group).and(person.0), sender);
        }
        let cursor = records.last_cursor();
        records.put(
            &cursors_key(self.group, person, tag).and(cursor.to_be_bytes()),
            &(cursor, written_in),
        );
    }

    /// Clears what the ledger now allows. It pauses whenever the disk has to catch up.
    pub fn poll(&mut self, desk: &mut Desk) {
        let (group, book) = (self.group, &desk.keys.book);
        let asked = self
            .senders
            .keys()
            .copied()
            .filter(|&it| book.is_in_question(it) || book.seats().doubts(it));
        let ledger = Some((book.digest(), asked.collect()));
        if self.ledger == ledger {
            return;
        }
        self.senders.retain(|&person, sender| {
            let (book, count) = (&desk.keys.book, sender.epochs.len());
            let (latest, is_cleared) = (generation_of(book, person), book.seats().clears(person));
            let is_asked = book.is_in_question(person);
            sender.epochs.retain(|&(tag, generation)| {
                let is_due = !is_asked
                    && (is_cleared || latest > generation)
                    && (generation.is_none() || has_updates_of(desk, tag));
                !(is_due && {
                    let ended = generation.filter(|_| latest > generation);
                    let may_clear = ended.is_none_or(|it| is_seated_anew(desk, tag, (person, it)));
                    judge_all(desk, person, &cursors_key(group, person, tag), may_clear)
                })
            });
            if sender.epochs.is_empty() {
                desk.records.delete(&senders_key(group).and(person.0));
            } else if sender.epochs.len() < count {
                desk.records.put(&senders_key(group).and(person.0), sender);
            }
            !sender.epochs.is_empty()
        });
        self.ledger = ledger.filter(|_| !desk.records.is_backed_up());
    }
}

fn has_updates_of(Desk { records, now, keys, .. }: &mut Desk, tag: EpochTag) -> bool {
    let known = keys.keyring.get(records, *now, tag);
    known.is_none_or(|known| keys.book.has_all(records, &known.epoch.header.ledger))
}

/// Whether an epoch's ledger has a seat's removal, and a later seat for the same person.
fn is_seated_anew(desk: &mut Desk, tag: EpochTag, (person, generation): (PersonId, u32)) -> bool {
    let Some(known) = desk.keys.keyring.get(desk.records, desk.now, tag) else { return false };
    let (book, heads) = (&desk.keys.book, &known.epoch.header.ledger);
    let beyond: BTreeSet<_> = book.beyond(heads).map(|it| it.id()).collect();
    let mut removals = book.removals(person, generation).peekable();
    // With none here, it came before the ledger's summary.
    (removals.peek().is_none() || removals.any(|it| !beyond.contains(&it.id())))
        && book.standing_at(heads).is_some_and(|it| it.contains(&person))
}

/// Empties a list of events, and judges them again if it may clear any. Says whether it got through them.
fn judge_all(desk: &mut Desk, sender: PersonId, list: &Key, may_clear: bool) -> bool {
    while !desk.records.is_backed_up() {
        let Some((cursor, generation)) = desk.records.scan::<(u64, u32)>(list, 1).pop() else {
            return true;
        };
        desk.records.delete(&list.clone().and(cursor.to_be_bytes()));
        if may_clear {
            judge(desk.records, &desk.keys.book, (sender, generation), (Word::None, &[]), cursor);
        }
    }
    false
}

/// Tells the client if the mark is off, and says so. The first event keeps it, since the log reads the same
/// every time. `word` is what a member says of it, and its readers.
pub(super) fn judge(
    records: &mut Records,
    book: &Book,
    (sender, generation): (PersonId, u32),
    word: (Word, &[PersonId]),
    cursor: u64,
) -> Option<()> {
    let Logged::Message(pointer) = records.logged(cursor)? else { return None };
    let mut message = log::Reader::new(records).event(cursor)?.what.message()?.clone();
    message.after_removal =
        book.is_after_removal(records, (sender, generation, pointer.number), word);
    (!message.after_removal).then_some(())?;
    let place = (message.epoch?.into(), pointer.sender, pointer.number);
    appeals::forget(records, book.group(), place);
    let pointer = Pointer { marks: Some(Marks::of(&message)), ..pointer };
    let told = Told::Cleared;
    super::heed(records, book.group(), &message, place);
    if cursor <= log::deleted_up_to(records, book.group()) {
        super::markers::hide(records, book.group(), &message);
        return Some(());
    }
    records
        .emit_as(book.group(), told.of(message), |_| Logged::Message(Pointer { told, ..pointer }));
    Some(())
}

/// The event of a message, which had this cursor, is now the last in the log.
pub(super) fn on_moved(
    records: &mut Records,
    group: GroupId,
    (sender, place): (PersonId, super::twins::Place),
    cursor: u64,
) {
    let (list, last) = (cursors_key(group, sender, place.0), records.last_cursor());
    let listed = [cursor, last].map(|it| list.clone().and(it.to_be_bytes()));
    for [old, new] in [listed, [(); 2].map(|()| appeals::key(group, place))] {
        if let Some((_, written_in)) = records.get(&old).filter(|it: &(u64, u32)| it.0 == cursor) {
            records.delete(&old);
            records.put(&new, &(last, written_in));
        }
    }
}

/// An event's mark has been taken off on other grounds.
pub(super) fn forget(
    records: &mut Records,
    group: GroupId,
    (sender, epoch): (PersonId, EpochTag),
    cursor: u64,
) {
    records.delete(&cursors_key(group, sender, epoch).and(cursor.to_be_bytes()));
}

fn generation_of(ledger: &Ledger, person: PersonId) -> Option<u32> {
    ledger.seats().get(person).map(|seat| seat.generation)
}

fn senders_key(group: GroupId) -> Key {
    Key::of(Table::Marked, group).and("sender")
}

fn cursors_key(group: GroupId, sender: PersonId, epoch: EpochTag) -> Key {
    Key::of(Table::Marked, group).and("cursor").and(sender.0).and(epoch.key())
}
