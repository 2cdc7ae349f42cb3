//! Which calls for help are open in a group, and who has been sent each.
//!
//! An SOS is what its messages [say together](Sos::merge), and is closed once any says so. The rows have no
//! position: that is read from the archive, and expires there. A closing then leaves a [`Stub`], since a caller who has
//! missed it goes on renewing the call.
//!
//! As with [the brief](super::pins), a seat that was not sent something is [owed] a copy, by whoever has it. And a copy
//! from someone who has gone is *hearsay*: it is shown as unconfirmed, until a member says anything of that call.

mod words;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

pub use self::words::OwnCall;
use self::words::{Word, Words};
use super::{archive, present::Present, sources, twins::Place};
use crate::{
    api::{Message, OpenSos, Sos, SosStep, Source},
    codec,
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

/// Enough to know a call again. It is too short to show whose that was.
pub type Stub = [u8; 5];

/// The notes of one SOS.
struct Call {
    notes: Vec<Note>,
    is_closed: bool,
}

/// Takes in a message that has been sealed. Of marked ones it heeds only copies, and the caller's own. It may be given again.
pub fn note(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let is_marked = message.after_removal;
    let is_heeded =
        |it: &&Sos| !is_marked || it.step == SosStep::Copy || it.caller == message.sender;
    let Some(sos) = message.sos().filter(is_heeded) else { return };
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
    sos.step.closes().then(|| records.erase_all(&ended().and(stub(sos))));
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
    let left = records.scan::<Note>(&all, usize::MAX);
    if !left.is_empty() && left.iter().all(|it| it.has_expired) {
        records.erase_all(&all);
        records.put(&stubs(group).and(stub(sos)), &stub(sos));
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
    records.erase_all(&stubs(group));
    records.erase_all(&old(group));
}

/// Whether the group has any message of an SOS.
pub fn has_any(records: &Records, group: GroupId) -> bool {
    records.has_any(&all(group))
}

/// Whether any has been sent and not closed.
pub fn is_any_open(records: &Records, group: GroupId) -> bool {
    !unclosed(records, group).is_empty()
}

/// The same of those in one person's name.
pub fn has_open_by(records: &Records, group: GroupId, caller: PersonId) -> bool {
    Call::under(records, group, &all(group).and(caller.0)).any(|it| !it.is_closed)
}

/// Those that have been sent and not closed.
pub fn unclosed(records: &Records, group: GroupId) -> BTreeSet<Stub> {
    Call::all(records, group).filter(|it| !it.is_closed).map(|it| stub(it.sos())).collect()
}

/// Those that a sealed message has ever closed.
pub fn closed(records: &Records, group: GroupId) -> Vec<Stub> {
    let kept = Call::all(records, group).filter(|it| it.is_closed).map(|it| stub(it.sos()));
    kept.chain(records.scan(&stubs(group), usize::MAX)).collect()
}

/// One of the user's own groups has closed these. That holds in the others, and outlasts the group.
pub fn end_everywhere(records: &mut Records, calls: &[Stub]) {
    for call in calls {
        (!records.has(&ended().and(call))).then(|| records.put(&ended().and(call), call));
    }
}

/// Whether that has been said of a call.
pub fn has_ended(records: &Records, sos: &Sos) -> bool {
    records.has(&ended().and(stub(sos)))
}

/// Those that were open on a disk which was put back, until they are confirmed.
pub fn of_old_disk(records: &Records, group: GroupId) -> BTreeSet<Stub> {
    records.scan(&old(group), usize::MAX).into_iter().collect()
}

/// Adds to them.
pub fn note_old_disk(records: &mut Records, group: GroupId, calls: &BTreeSet<Stub>) {
    calls.iter().for_each(|it| records.put(&old(group).and(it), it));
}

/// Confirms them all.
pub fn forget_old_disk(records: &mut Records, group: GroupId) {
    records.erase_all(&old(group));
}

/// That of a call.
pub fn stub(sos: &Sos) -> Stub {
    codec::hash("sos stub", &sos.name())
}

/// Where the messages are that count.
pub fn places(records: &Records, group: GroupId) -> impl Iterator<Item = Place> {
    let notes = records.scan::<Note>(&all(group), usize::MAX);
    notes.into_iter().filter(|it| !it.has_expired).map(|it| it.place)
}

/// For how long the longest-lived message that has this SOS open is kept. The highest number means for good.
pub fn life_s(records: &Records, group: GroupId, sos: &Sos) -> Option<u32> {
    let call = Call::of(records, group, sos);
    let epochs = call.epochs(records, group, |it| !it.sos.step.closes());
    epochs.iter().map(|it| it.header.keep_s.unwrap_or(u32::MAX)).max()
}

/// Those that are open, the latest first. The user's messages that are `waiting` count already.
///
/// `clock` gives what someone's says now, if that has been known for all of the last so many seconds, or has been read since.
pub fn open(
    present: Present,
    waiting: &[Message],
    unix_s: u64,
    clock: impl Fn(PersonId, u64) -> Option<u64>,
) -> Vec<OpenSos> {
    let calls = open_words(present, None, waiting, unix_s);
    let mut all = Vec::from_iter(calls.map(|it| it.view(unix_s, &clock)));
    all.sort_by_key(|it| std::cmp::Reverse((it.sos.raised_at_unix_s, it.sos.id)));
    all
}

/// Those of them that are in the user's name.
pub fn own(present: Present, waiting: &[Message], unix_s: u64) -> Vec<OwnCall> {
    open_words(present, Some(present.me), waiting, unix_s).map(|it| it.own_call(unix_s)).collect()
}

fn open_words<'a>(
    present: Present<'a>,
    caller: Option<PersonId>,
    waiting: &[Message],
    unix_s: u64,
) -> impl Iterator<Item = Words<'a>> {
    let (records, group) = (present.records, present.group());
    let calls = Call::under(records, group, &caller.map_or(all(group), |it| all(group).and(it.0)));
    let calls = calls.filter(|it| !it.is_closed).map(|it| (it.sos().name(), it.words(present)));
    let mut calls = BTreeMap::from_iter(calls);
    for (sos, message) in waiting.iter().filter_map(|it| Some((it.sos()?, it))) {
        if caller.is_none_or(|it| it == sos.caller) && !Call::of(records, group, sos).is_closed {
            calls.entry(sos.name()).or_default().push(Word::new(sos, message, None, unix_s));
        }
    }
    let calls = calls.into_values().filter(|it| !it.iter().any(|it| it.sos.step.closes()));
    calls.filter_map(move |it| Words::new(present, it))
}

/// This node's other messages of the call that one of its own is of, the earliest first.
pub fn own_repeats(present: Present, message: MessageId) -> Vec<MessageId> {
    let mut own = open_words(present, Some(present.me), &[], 0).map(|it| it.callers_messages());
    own.find(|it| it.contains(&message)).into_iter().flatten().filter(|&it| it != message).collect()
}

/// The copies that some of these members are owed.
pub fn owed(present: Present, members: &[PersonId]) -> Vec<Sos> {
    let owed = |call: Call| match call.is_closed {
        true => call.closing_owed(present, members),
        false => call.to_pass_on(present)?.copy_owed(members),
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
        Some((call.to_pass_on(present).filter(|_| !to.is_empty())?.copy(), to))
    };
    Call::all(present.records, present.group()).filter_map(left).collect()
}

/// The copies of all that may be passed on.
pub fn copies(present: Present) -> Vec<Sos> {
    Call::all(present.records, present.group())
        .filter_map(|it| Some(it.to_pass_on(present)?.copy()))
        .collect()
}

/// Whether this seat has been told nothing of a call.
pub fn lacks(present: Present, sos: &Sos) -> bool {
    let call = Call::of(present.records, present.group(), sos);
    !call.is_closed && !call.words(present).iter().any(|it| it.is_of_own_seat(present))
}

impl Note {
    fn closes(&self) -> bool {
        self.sos.step.closes() && !self.is_marked
    }
}

impl Call {
    fn all(records: &Records, group: GroupId) -> impl Iterator<Item = Call> {
        Call::under(records, group, &all(group))
    }

    fn under<'a>(
        records: &'a Records,
        group: GroupId,
        prefix: &Key,
    ) -> impl Iterator<Item = Call> + use<'a> {
        let mut calls = BTreeMap::<_, Vec<Note>>::new();
        for note in records.scan::<Note>(prefix, usize::MAX) {
            calls.entry(note.sos.name()).or_default().push(note);
        }
        calls.into_values().map(move |notes| Call::new(records, group, stub(&notes[0].sos), notes))
    }

    fn of(records: &Records, group: GroupId, sos: &Sos) -> Call {
        Call::new(records, group, stub(sos), records.scan(&of_call(group, sos), usize::MAX))
    }

    fn new(records: &Records, group: GroupId, stub: Stub, notes: Vec<Note>) -> Call {
        let is_closed = notes.iter().any(Note::closes) || records.has(&stubs(group).and(stub));
        Call { notes, is_closed }
    }

    /// Its name, if it has been found by its notes.
    fn sos(&self) -> &Sos {
        &self.notes[0].sos
    }

    /// Whoever may have read that it is open has to be sent a closing that is still kept.
    fn closing_owed(&self, present: Present, members: &[PersonId]) -> Option<Sos> {
        let (Present { records, keys, .. }, group) = (present, present.group());
        let opened = self.epochs(records, group, |it| !it.sos.step.closes());
        let closed = self.epochs(records, group, Note::closes);
        let is_owed = |&person: &PersonId| {
            !closed.iter().any(|it| present.is_of_seat(person, it))
                && opened.iter().any(|it| keys.keyring.is_reader(&it.roster, person))
        };
        members.iter().any(is_owed).then(|| self.sos().next(SosStep::CopyClosed))
    }

    /// The messages whose word may be passed on.
    ///
    /// This node passes on nothing that may have been closed while it was out. Nor what a sender with more in their
    /// ledger has said: those whom that left out may be people whom they had removed, and no joiners.
    /// Nor another's word that the user has called, which would then pass for the user's own.
    fn to_pass_on<'a>(&self, present: Present<'a>) -> Option<Words<'a>> {
        (!self.is_closed && !has_ended(present.records, self.sos())).then_some(())?;
        let mut words = self.words(present);
        words.retain(|Word { sealed, .. }| {
            sealed.as_ref().is_some_and(|(epoch, _)| {
                present.keys.book.has_all(present.records, &epoch.header.ledger)
            })
        });
        words.iter().any(|it| it.is_of_own_seat(present)).then_some(())?;
        let words = Words::new(present, words)?;
        (self.sos().caller != present.me || !words.callers_messages().is_empty()).then_some(words)
    }

    /// The epochs of some of its messages that are still here, the highest first.
    fn epochs(
        &self,
        records: &Records,
        group: GroupId,
        is_meant: fn(&Note) -> bool,
    ) -> Vec<Arc<Epoch>> {
        let notes = self.notes.iter().filter(|it| !it.has_expired && is_meant(it));
        let tags = BTreeSet::from_iter(notes.map(|it| it.place.0));
        tags.into_iter().rev().filter_map(|it| Some(keyring::load(records, group, it)?.0)).collect()
    }

    /// Hearsay is heeded only until this seat has been given the call by a member. An answer does not give its position.
    /// A closing that is hearsay ends only what no member has spoken of.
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
        let mut words = Vec::from_iter(self.notes.iter().filter_map(read));
        let is_ended = words.extract_if(.., |it| it.sos.step.closes()).count() > 0;
        let mut confirmations = words.iter().filter(|it| it.confirms(present)).peekable();
        if is_ended && confirmations.peek().is_none()
            || confirmations.any(|it| it.sos.step != SosStep::Respond)
        {
            words.retain(|it| it.sos.source.is_none());
        }
        words
    }
}

fn stubs(group: GroupId) -> Key {
    Key::of(Table::Marker, group).and("closed sos")
}

fn ended() -> Key {
    Key::own(Table::Marker).and("ended sos")
}

fn old(group: GroupId) -> Key {
    Key::of(Table::Marker, group).and("old sos")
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
