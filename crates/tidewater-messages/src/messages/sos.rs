//! Which calls for help are open in a group, and who has been sent each.
//!
//! An SOS is what its messages [say together](Sos::merge), and is closed once any says so. The rows have no
//! position: that is read from the archive, and expires there.
//!
//! As with [the brief](super::pins), a seat that was not sent something is [owed] a copy, by whoever has it. And a copy
//! from someone who has gone is *hearsay*: it is shown as unconfirmed, until a member says anything of that call.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{archive, present::Present, sources, twins::Place};
use crate::{
    api::{Located, Message, OpenSos, Sos, SosStep, Source},
    epochs::{header::Epoch, keyring},
    ids::{GroupId, MessageId, PersonId},
    records::{Key, Records, Table},
};

/// One sender's latest message of one step, in one epoch and one run. It says all that their earlier ones did.
#[derive(Serialize, Deserialize)]
pub struct Note {
    /// Only its name and its step.
    sos: Sos,
    place: Place,
    came_at_unix_s: u64,
    /// The note of a closing stays for as long as any message of its SOS does.
    has_expired: bool,
    is_marked: bool,
}

/// The notes of one SOS.
struct Call(Vec<Note>);

/// Takes in a message that has been sealed. Of marked ones it heeds only copies. It may be given again.
pub fn note(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let is_marked = message.after_removal;
    let Some(sos) = message.sos().filter(|it| !is_marked || it.step == SosStep::Copy) else {
        return;
    };
    let (key, marked) = (key(group, sos, place, is_marked), key(group, sos, place, true));
    if !is_marked && records.get::<Note>(&marked).is_some_and(|it| it.place == place) {
        records.erase_all(&marked);
    }
    if records.get::<Note>(&key).is_none_or(|it| it.place.2.count < place.2.count) {
        let (sos, came_at_unix_s) = (sos.next(sos.step), records.unix_s.unwrap_or_default());
        records.put(&key, &Note { sos, place, came_at_unix_s, has_expired: false, is_marked });
    }
}

/// Takes back a message that has been noted, and says whether it is of an SOS. The others then have to be noted anew.
pub fn undo(records: &mut Records, group: GroupId, message: &Message, place: Place) -> bool {
    let Some(sos) = message.sos() else { return false };
    records.erase_all(&key(group, sos, place, false));
    true
}

/// Erases what a message that has expired has left here.
pub fn forget(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let Some(sos) = message.sos() else { return };
    records.erase_all(&key(group, sos, place, true));
    let (key, all) = (key(group, sos, place, false), of_call(group, sos));
    match records.get::<Note>(&key).filter(|_| sos.step.closes()) {
        Some(note) => records.put(&key, &Note { has_expired: true, ..note }),
        None => records.erase_all(&key),
    }
    if records.scan::<Note>(&all, usize::MAX).iter().all(|it| it.has_expired) {
        records.erase_all(&all);
    }
}

/// The user has deleted this message, with its group.
pub fn hide(records: &mut Records, group: GroupId, message: &Message) {
    let Some(sos) = message.sos().filter(|it| !it.step.closes()) else { return };
    for note in records.scan::<Note>(&of_call(group, sos), usize::MAX) {
        let noted = archive::message_at(records, group, note.place);
        if noted.is_none_or(|it| it.1.id == message.id) && !note.has_expired {
            records.erase_all(&key(group, &note.sos, note.place, note.is_marked));
        }
    }
}

/// The user has deleted all of them.
pub fn forget_all(records: &mut Records, group: GroupId) {
    records.erase_all(&all(group));
}

/// Whether the group has any message of an SOS.
pub fn has_any(records: &Records, group: GroupId) -> bool {
    records.has_any(&all(group))
}

/// Whether any has been sent and not closed.
pub fn is_any_open(records: &Records, group: GroupId) -> bool {
    Call::all(records, group).any(|it| !it.is_closed())
}

/// Whether a message that has been sealed closes this one.
pub fn is_closed(records: &Records, group: GroupId, sos: &Sos) -> bool {
    Call(records.scan(&of_call(group, sos), usize::MAX)).is_closed()
}

/// Where the messages are that count.
pub fn places(records: &Records, group: GroupId) -> impl Iterator<Item = Place> {
    let notes = records.scan::<Note>(&all(group), usize::MAX);
    notes.into_iter().filter(|it| !it.has_expired).map(|it| it.place)
}

/// For how long the longest-lived message that has this SOS open is kept. The highest number means for good.
pub fn life_s(records: &Records, group: GroupId, sos: &Sos) -> Option<u32> {
    let call = Call(records.scan(&of_call(group, sos), usize::MAX));
    let epochs = call.epochs(records, group, |it| !it.sos.step.closes());
    epochs.iter().map(|it| it.header.keep_s.unwrap_or(u32::MAX)).max()
}

/// Those that are open, the latest first. The user's messages that are `waiting` count already.
pub fn open(present: Present, waiting: &[Message], unix_s: u64) -> Vec<OpenSos> {
    let (records, group) = (present.records, present.group());
    let own = Vec::from_iter(waiting.iter().filter_map(|it| Some((it.sos()?, it))));
    let mut words = BTreeMap::<_, Vec<Word>>::new();
    for call in Call::all(records, group).filter(|it| !it.is_closed()) {
        words.insert(call.0[0].sos.name(), call.words(present));
    }
    for &(sos, message) in own.iter().filter(|it| !is_closed(records, group, it.0)) {
        let word = Word::new(sos, message, None, unix_s);
        words.entry(sos.name()).or_default().push(word);
    }
    let is_closing = |words: &&Vec<Word>| words.iter().any(|it| it.sos.step.closes());
    let words = words.values().filter(|it| !is_closing(it));
    let mut all = Vec::from_iter(words.filter_map(|it| view(present, it, unix_s)));
    all.sort_by_key(|it| std::cmp::Reverse((it.sos.raised_at_unix_s, it.sos.id)));
    all
}

fn view(present: Present, words: &[Word], unix_s: u64) -> Option<OpenSos> {
    let sos = merged(words)?;
    let by_caller = |step| words.iter().find(|it| (it.sender, it.sos.step) == (sos.caller, step));
    let message = by_caller(SosStep::Raise).or(by_caller(SosStep::Locate)).map(|it| it.id);
    let located = sos.sighting.map(|sighting| {
        let bearers = words.iter().filter(|it| it.sos.sighting == sos.sighting);
        let since = bearers.map(|it| it.came_at_unix_s).fold(sighting.found_at_unix_s, u64::min);
        Located {
            person: sos.caller,
            location: sighting.location,
            age_s: unix_s.saturating_sub(since),
        }
    });
    Some(OpenSos {
        located,
        message,
        passed_on_by: message.is_none().then_some(words[0].sender),
        is_unconfirmed: !words.iter().any(|it| it.confirms(present)),
        sos,
    })
}

/// This node's other messages of the call that one of its own is of, the earliest first.
pub fn own_repeats(present: Present, message: MessageId) -> Vec<MessageId> {
    let own = Call::all(present.records, present.group())
        .filter(|it| !it.is_closed() && it.0[0].sos.caller == present.me)
        .map(|it| it.words(present))
        .find(|words| words.iter().any(|it| it.id == message));
    let words = own.into_iter().flatten().filter(|it| it.sender == present.me && it.id != message);
    words.map(|it| it.id).collect()
}

/// The copies that some of these members are owed.
pub fn owed(present: Present, members: &[PersonId]) -> Vec<Sos> {
    let owed = |call: Call| match call.is_closed() {
        true => call.closing_owed(present, members),
        false => call.copy_owed(present, members),
    };
    Call::all(present.records, present.group()).filter_map(owed).collect()
}

/// The copies that someone who is out has for these heirs, each with those who lack it. A call that one of the `members`
/// was sent is left to them, since they know whether it counts.
pub fn left(
    present: Present,
    heirs: &[PersonId],
    members: &[PersonId],
) -> Vec<(Sos, Vec<PersonId>)> {
    let left = |call: Call| {
        let epochs = call.epochs(present.records, present.group(), |it| !it.is_marked);
        let was_sent = |person| epochs.iter().any(|it| present.is_of_seat(person, it));
        (!members.iter().copied().any(was_sent)).then_some(())?;
        let to = Vec::from_iter(heirs.iter().copied().filter(|&it| !was_sent(it)));
        Some((call.copy(present).filter(|_| !to.is_empty())?.0, to))
    };
    Call::all(present.records, present.group()).filter_map(left).collect()
}

/// The copies of all that may be passed on.
pub fn copies(present: Present) -> Vec<Sos> {
    Call::all(present.records, present.group()).filter_map(|it| Some(it.copy(present)?.0)).collect()
}

/// Whether this seat has been told nothing of a call.
pub fn lacks(present: Present, sos: &Sos) -> bool {
    let call = Call(present.records.scan(&of_call(present.group(), sos), usize::MAX));
    !call.is_closed() && !call.words(present).iter().any(|it| it.is_of_own_seat(present))
}

impl Call {
    fn all(records: &Records, group: GroupId) -> impl Iterator<Item = Call> {
        let mut calls = BTreeMap::<_, Vec<Note>>::new();
        for note in records.scan::<Note>(&all(group), usize::MAX) {
            calls.entry(note.sos.name()).or_default().push(note);
        }
        calls.into_values().map(Call)
    }

    fn is_closed(&self) -> bool {
        self.0.iter().any(|it| it.sos.step.closes())
    }

    /// Whoever may have read that it is open has to be sent a closing that is still kept.
    fn closing_owed(&self, present: Present, members: &[PersonId]) -> Option<Sos> {
        let (Present { records, keys, .. }, group) = (present, present.group());
        let opened = self.epochs(records, group, |it| !it.sos.step.closes());
        let closed = self.epochs(records, group, |it| it.sos.step.closes());
        let is_owed = |&person: &PersonId| {
            !closed.iter().any(|it| present.is_of_seat(person, it))
                && opened.iter().any(|it| keys.keyring.is_reader(&it.roster, person))
        };
        members.iter().any(is_owed).then(|| self.0[0].sos.next(SosStep::CopyClosed))
    }

    /// The copy of all that may be passed on, and the messages that it follows from.
    ///
    /// This node passes on nothing that may have been closed while it was out. Nor what a sender with more in their
    /// ledger has said: those whom that left out may be people whom they had removed, and no joiners.
    fn copy(&self, present: Present) -> Option<(Sos, Vec<Word>)> {
        (!self.is_closed()).then_some(())?;
        let mut words = self.words(present);
        words.retain(|Word { sealed, .. }| {
            sealed.as_ref().is_some_and(|(epoch, _)| {
                present.keys.book.has_all(present.records, &epoch.header.ledger)
            })
        });
        words.iter().any(|it| it.is_of_own_seat(present)).then_some(())?;
        let hearsay = words.iter().find_map(|it| it.sos.source);
        let source = hearsay.filter(|_| !words.iter().any(|it| it.confirms(present)));
        Some((Sos { source, ..merged(&words)? }, words))
    }

    /// Each seat has to be sent that it is open, the last position, and every responder. The caller sends each something
    /// of its own too, since only that brings it a receipt.
    fn copy_owed(&self, present: Present, members: &[PersonId]) -> Option<Sos> {
        let (all, words) = self.copy(present)?;
        let is_lacked = |says: &dyn Fn(&Word) -> bool| {
            let sent = words.iter().rev().filter(|it| says(it));
            let epochs = Vec::from_iter(sent.filter_map(|it| Some(&it.sealed.as_ref()?.0)));
            members.iter().any(|&person| !epochs.iter().any(|it| present.is_of_seat(person, it)))
        };
        let is_own_call = |it: &Word| {
            (it.sender, all.caller) == (present.me, present.me)
                && matches!(it.sos.step, SosStep::Raise | SosStep::Locate)
                && it.is_of_own_seat(present)
        };
        (is_lacked(&|it| it.sos.sighting == all.sighting)
            || all.responders.iter().any(|by| is_lacked(&|it| it.sos.responders.contains(by)))
            || words.iter().any(is_own_call) && is_lacked(&|it| it.sender == present.me))
        .then_some(all)
    }

    /// The epochs of some of its messages that are still here, the highest first.
    fn epochs(
        &self,
        records: &Records,
        group: GroupId,
        is_meant: fn(&Note) -> bool,
    ) -> Vec<Arc<Epoch>> {
        let notes = self.0.iter().filter(|it| !it.has_expired && is_meant(it));
        let tags = std::collections::BTreeSet::from_iter(notes.map(|it| it.place.0));
        tags.into_iter().rev().filter_map(|it| Some(keyring::load(records, group, it)?.0)).collect()
    }

    /// Hearsay is heeded only until this seat has been given the call by a member. An answer does not give its position.
    fn words(&self, present: Present) -> Vec<Word> {
        let (records, book, group) = (present.records, &present.keys.book, present.group());
        let read = |&Note { place, came_at_unix_s, is_marked, .. }: &Note| {
            let (epoch, message) = archive::message_at(records, group, place)?;
            let mut word =
                Word::new(message.sos()?, &message, Some((epoch, place)), came_at_unix_s);
            word.sos
                .source
                .is_none_or(|it| !sources::has_fallen(records, book, &it))
                .then_some(())?;
            if is_marked {
                let own = sources::of(records, group, (message.sender, place), came_at_unix_s)?;
                sources::is_heard(records, book, own.seat, true).then_some(())?;
                word.sos.source = Some(Source { number: None, ..own });
            }
            Some(word)
        };
        let mut words = Vec::from_iter(self.0.iter().filter_map(read));
        if words.iter().any(|it| it.confirms(present) && it.sos.step != SosStep::Respond) {
            words.retain(|it| it.sos.source.is_none());
        }
        words
    }
}

/// What one message says.
struct Word {
    sos: Sos,
    id: MessageId,
    sender: PersonId,
    /// None while it waits in this node's outbox.
    sealed: Option<(Arc<Epoch>, Place)>,
    came_at_unix_s: u64,
}

impl Word {
    fn new(
        sos: &Sos,
        message: &Message,
        sealed: Option<(Arc<Epoch>, Place)>,
        came_at_unix_s: u64,
    ) -> Word {
        Word { sos: sos.clone(), id: message.id, sender: message.sender, sealed, came_at_unix_s }
    }

    fn confirms(&self, present: Present) -> bool {
        self.sos.source.is_none() && self.is_of_own_seat(present)
    }

    fn is_of_own_seat(&self, present: Present) -> bool {
        self.sealed.as_ref().is_none_or(|(_, place)| present.is_of_own_seat(place.0))
    }
}

/// The copy that says all that these do.
fn merged(words: &[Word]) -> Option<Sos> {
    let mut all = words.first()?.sos.next(SosStep::Copy);
    for word in words {
        debug_assert!(word.sos.name() == all.name() && !word.sos.step.closes());
        all.merge(&word.sos);
    }
    Some(all)
}

fn all(group: GroupId) -> Key {
    Key::of(Table::Marker, group).and("sos")
}

fn of_call(group: GroupId, sos: &Sos) -> Key {
    all(group).and(sos.caller.0).and(sos.id.0)
}

fn key(group: GroupId, sos: &Sos, (epoch, sender, number): Place, is_marked: bool) -> Key {
    let by = of_call(group, sos).and(epoch.key()).and(sender.to_be_bytes());
    by.and(number.run).and([sos.step as u8, is_marked.into()])
}
