//! Every pin and copy that is in the archive, and what each is worth by the ledger. [The brief](super::pins) follows from that.
//!
//! The rows have no text: that is read from the archive, and expires there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    archive::{self, name_under},
    chosen_pins, log, marks,
    outdated::unpinned,
    outlived, search, sources,
    twins::Place,
};
use crate::{
    age::Age,
    api::{Extension, Message, Pick, PinCopy, Source},
    ids::{GroupId, MessageId, PersonId},
    ledger::{book::LedgerStore, settings::PinHash},
    records::{Key, Records, Table},
    tuning,
};

/// A message that pins some words, itself or as a copy.
#[derive(Serialize, Deserialize)]
pub struct Held {
    pub(super) place: Place,
    pub(super) of: MessageId,
    pub(super) replaces: Vec<MessageId>,
    /// A hash of all that a true copy repeats.
    pub(super) words: PinHash,
    pub(super) is_copy: bool,
    /// For how much longer a copy says that the pin is kept, unless for good.
    pub(super) keep_s: Option<u32>,
    pub(super) age: Age,
    /// The one that a copy names, or else the message itself.
    pub(super) source: Source,
    /// Its sender's seat, if it is marked.
    pub(super) marked: Option<(PersonId, u32)>,
}

/// What one is worth.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trust {
    /// Nothing.
    Void,
    /// Only someone who is out says so.
    Hearsay,
    /// A member had it in time, or the ledger names its words.
    Counts,
}

/// Takes in a message that has been sealed, marked or not. It is given again when that changes.
pub(super) fn note(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let came = (Age::new(records.ran()), records.unix_s.unwrap_or(u64::MAX));
    note_since(records, group, (message, place), came);
}

fn note_since(
    records: &mut Records,
    group: GroupId,
    (message, place): (&Message, Place),
    (age, unix_s): (Age, u64),
) -> Option<()> {
    let pin = words_of(message)?;
    let own = sources::of(records, group, (message.sender, place), unix_s)?;
    let words = chosen_pins::hash(&pin);
    let [by_words, unmarked, marked] = keys(records, group, words, place)?;
    let PinCopy { of, replaces, keep_s, source, .. } = pin;
    let (is_copy, source) = (of != message.id, source.unwrap_or(own));
    let new = Held { place, of, replaces, words, is_copy, keep_s, age, source, marked: None };
    let held = records.get(&by_words).unwrap_or(new);
    let held = Held { marked: message.after_removal.then_some(own.seat), ..held };
    let (list, other) = if message.after_removal { (marked, unmarked) } else { (unmarked, marked) };
    records.erase_all(&other);
    [by_words, list].iter().for_each(|key| records.put(key, &held));
    Some(())
}

/// Lists the pins of the log, once after an upgrade. Releases up to 0.3.0 kept only which were current or replaced.
pub(super) fn list_after_upgrade(records: &mut Records, group: GroupId) {
    if !records.has(&key(group, "unlisted")) {
        return;
    }
    search::visit(records, group, Pick::All, |records, event| {
        let (it, pin) = event.what.message().and_then(|it| Some((it, words_of(it)?)))?;
        let place = log::Reader::new(records).place_of(event.cursor)?;
        let after_removal = marks::has(records, group, it.sender, place.2);
        for id in pin.replaces.into_iter().filter(|_| !after_removal) {
            records.erase_all(&replaced_key(group, id));
        }
        let age = records.get(&name_under(key(group, "age"), place));
        let came = (age.unwrap_or(Age::new(records.ran())), event.at_unix_s.unwrap_or(0));
        note_since(records, group, (&Message { after_removal, ..it.clone() }, place), came)
    });
    ["unlisted", "age"].into_iter().for_each(|it| records.erase_all(&key(group, it)));
}

/// Erases what a message that is expiring has left here. An ID lets a text be guessed, so what it has replaced stays
/// noted only while that is here.
pub(super) fn forget(records: &mut Records, book: &LedgerStore, message: &Message, place: Place) {
    let group = book.group();
    let keys = chosen_pins::hash_of(message).and_then(|it| keys(records, group, it, place));
    let Some(held) = keys.as_ref().and_then(|it| records.get::<Held>(&it[0])) else { return };
    keys.iter().flatten().for_each(|it| records.erase_all(it));
    let (counts, left) = (held.trust(records, book) == Trust::Counts, latest(records, group));
    let replaced = held.replaces.iter().map(|&it| (it, counts));
    for (id, is_ended) in replaced.chain([(held.of, false)]) {
        let key = replaced_key(group, id);
        if is_ended || records.has(&key) {
            outlived::on_expiry(records, group, unpinned(id));
            match left.iter().any(|it| it.of == id && !it.is_ending()) {
                true => records.put(&key, &()),
                false => records.erase_all(&key),
            }
        }
    }
}

/// Whether a pin was replaced by one that has expired since.
pub(super) fn was_replaced(records: &Records, group: GroupId, pin: MessageId) -> bool {
    records.has(&replaced_key(group, pin))
}

/// Those that bear on the brief and are not void, the latest first. If the ledger names the brief, any message with
/// its words will do, unless it is a thief's.
pub(super) fn judged(records: &Records, book: &LedgerStore) -> Vec<(Held, Trust)> {
    let (named, mut verdicts) = (book.settings().brief(), BTreeMap::new());
    let all = match named {
        Some(named) => named.iter().flat_map(|&it| with_words(records, book.group(), it)).collect(),
        None => latest(records, book.group()),
    };
    let judge = |it: Held| {
        let judge = || match named {
            Some(_) => it.thief(records, book).map_or(Trust::Counts, |_| Trust::Void),
            None => it.trust(records, book),
        };
        // Each join has left a copy with the same source.
        let trust = match it.is_passed_on() && it.marked.is_none() {
            true => *verdicts.entry(it.source).or_insert_with(judge),
            false => judge(),
        };
        (trust > Trust::Void).then_some((it, trust))
    };
    all.into_iter().filter_map(judge).collect()
}

/// The latest of the unmarked ones, and then of the marked, which can't crowd those out.
fn latest(records: &Records, group: GroupId) -> Vec<Held> {
    let list = |name| records.scan::<Held>(&key(group, name), tuning::PINS_FOLLOWED);
    ["unmarked", "marked"].into_iter().flat_map(list).collect()
}

/// All that have these words, the latest first.
pub(super) fn with_words(records: &Records, group: GroupId, words: PinHash) -> Vec<Held> {
    records.scan(&key(group, "words").and(words), usize::MAX)
}

impl Held {
    /// Whether it has no words, and only ends some pins.
    pub(super) fn is_ending(&self) -> bool {
        self.replaces.contains(&self.of)
    }

    /// Someone who is distrusted, and has sent it too late, or its source.
    pub(super) fn thief(&self, records: &Records, book: &LedgerStore) -> Option<PersonId> {
        let fallen = self.has_fallen(records, book).then_some(self.source.seat);
        self.marked.into_iter().chain(fallen).map(|it| it.0).find(|&it| book.is_distrusted(it))
    }

    /// Its source, if it is hearsay. A marked message may name any, so it is itself that, from when it came.
    pub(super) fn as_hearsay(&self, records: &Records) -> Source {
        let Some(seat) = self.marked else { return self.source };
        let now = records.unix_s.unwrap_or(u64::MAX);
        Source {
            seat,
            number: None,
            had_at_unix_s: now.saturating_sub(self.age.secs(records.ran())),
        }
    }

    fn is_passed_on(&self) -> bool {
        self.source.number != Some(self.place.2)
    }

    fn has_fallen(&self, records: &Records, book: &LedgerStore) -> bool {
        self.is_passed_on() && sources::has_fallen(records, book, &self.source)
    }

    fn trust(&self, records: &Records, book: &LedgerStore) -> Trust {
        let is_heard = |seat| sources::is_heard(records, book, seat, self.is_copy);
        match self.marked {
            _ if self.has_fallen(records, book) => Trust::Void,
            None if self.source.number.is_some() => Trust::Counts,
            Some(seat) if self.is_ending() || !is_heard(seat) => Trust::Void,
            _ => Trust::Hearsay,
        }
    }
}

/// What a message pins, itself or as a copy.
pub(super) fn words_of(message: &Message) -> Option<PinCopy> {
    if let [Extension::PinCopy(copy)] = &message.extensions[..] {
        return Some(copy.clone());
    }
    let (replaces, text) = (message.pin()?.replaces.clone(), message.content.text.clone());
    Some(PinCopy { of: message.id, replaces, text, keep_s: None, source: None })
}

/// Its rows: among those with its words, and in either list. All sort the latest first, by what its sender has signed.
fn keys(records: &Records, group: GroupId, words: PinHash, place: Place) -> Option<[Key; 3]> {
    let clock = archive::message_at(records, group, place)?.1.clock;
    let lists = [key(group, "words").and(words), key(group, "unmarked"), key(group, "marked")];
    let name = |list: Key| list.and((!place.0.height).to_be_bytes()).and((!clock).to_be_bytes());
    Some(lists.map(|it| name_under(name(it), place)))
}

fn replaced_key(group: GroupId, pin: MessageId) -> Key {
    key(group, "replaced").and(pin.0)
}

fn key(group: GroupId, kind: &str) -> Key {
    Key::of(Table::Pin, group).and(kind)
}
