//! Which pins are a group's brief, and who has been given each.
//!
//! A pin is current until another names it. That only ever grows, so the order in which they come makes no
//! difference. The rows have no text: that is read from the archive, and expires there.
//!
//! Whoever was out may have missed what replaced a pin. So [each seat](super::present) is given the brief anew, and
//! passes on only what it has been given.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    archive::{self, name_under},
    expiry,
    outdated::{Owed, drop_readers, unpinned},
    outlived,
    present::Present,
    search,
    twins::Place,
};
use crate::{
    age::Age,
    api::{Brief, Extension, MAX_REPLACED, Message, PinCopy, Pinned},
    codec,
    epochs::{
        header::{Epoch, EpochTag},
        keyring,
    },
    ids::{GroupId, MessageId, PersonId},
    records::{Key, Records, Table},
    tuning,
};

/// A current pin, in the words of its original, or else of some copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct Current {
    of: MessageId,
    replaces: Vec<MessageId>,
    /// A hash of all that a true copy repeats.
    words: [u8; 16],
    /// The message that is shown for it. The row outlasts that while a copy does, for the next pin to name.
    place: Place,
    is_copy: bool,
    /// The highest epochs under which those words have been sent.
    epochs: Vec<EpochTag>,
}

/// Takes in a message that has been sealed and is not marked. It may be given again.
pub fn note(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let Some(PinCopy { of, replaces, text, .. }) = words_of(message) else { return };
    let (words, is_copy) = (codec::hash("pin", &(of, &replaces, text)), of != message.id);
    if !records.has(&age_key(group, place)) {
        records.put(&age_key(group, place), &Age::new(records.ran()));
    }
    replaces.iter().for_each(|&it| records.put(&replaced_key(group, it), &()));
    for &id in replaces.iter().filter(|_| replaces.contains(&of)) {
        records.put(&outlasted_key(group, id), &());
    }
    let mut all = load(records, group);
    let is_replaced =
        records.has(&replaced_key(group, of)) || all.iter().any(|it| it.replaces.contains(&of));
    let is_void = is_replaced || all.iter().any(|it| it.of == of && !it.is_copy);
    if is_replaced && is_copy && !replaces.contains(&of) {
        note_holders(records, group, of, &[place.0], None);
    }
    for &id in &replaces {
        let held = all.iter().filter(|it| it.of == id).flat_map(Current::tags);
        note_holders(records, group, id, &Vec::from_iter(held), Some(place.0));
    }
    all.retain(|it| !replaces.contains(&it.of) && (is_copy || it.of != of || it.words == words));
    if let Some(same) = all.iter_mut().find(|it| it.words == words) {
        if same.is_copy {
            (same.place, same.is_copy) = (place, is_copy);
        }
        same.epochs.push(place.0);
        same.epochs.sort_by(|a, b| b.cmp(a));
        same.epochs.dedup();
        same.epochs.truncate(tuning::MOST_PINS);
    } else if !is_void {
        all.push(Current { of, replaces, words, place, is_copy, epochs: vec![place.0] });
        if all.len() > tuning::MOST_PINS {
            all.remove(all.iter().position(|it| it.is_copy).unwrap_or(0));
        }
    }
    records.put(&current_key(group), &all);
}

/// Takes back a message that has been noted, and says whether it is a pin. The others then have to be noted anew.
pub fn undo(records: &mut Records, group: GroupId, message: &Message) -> bool {
    let Some(PinCopy { of, replaces, .. }) = words_of(message) else { return false };
    for id in replaces {
        records.erase_all(&replaced_key(group, id));
        records.erase_all(&stale_key(group).and(id.0));
    }
    let mut all = load(records, group);
    all.retain(|it| it.of != of);
    records.put(&current_key(group), &all);
    true
}

/// Whether a message is a pin, or a copy of one.
pub fn is_one(message: &Message) -> bool {
    words_of(message).is_some()
}

/// Takes in a marked one. Nobody can vouch for the copy that a group's only member has left to several reliefs.
pub fn note_marked(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    if words_of(message).is_some_and(|it| !it.replaces.contains(&it.of)) {
        records.put(&marked_key(group, message.sender), &place);
    }
}

/// That one, if it is from this node's inviter, who is not distrusted.
fn left_by_inviter(Present { records, keys, me }: Present) -> Option<Current> {
    let (book, group) = (&keys.book, keys.book.group());
    let inviter = Some(book.seats().get(me)?.inviter).filter(|&it| !book.is_distrusted(it))?;
    let place = records.get(&marked_key(group, inviter))?;
    let PinCopy { of, replaces, .. } = words_of(&archive::message_at(records, group, place)?.1)?;
    let is_current = !records.has(&replaced_key(group, of));
    is_current.then_some(Current {
        of,
        replaces,
        words: [0; 16],
        place,
        is_copy: true,
        epochs: Vec::new(),
    })
}

/// The readers of some epochs were `given` a pin that has been replaced, and those of one have been `told` so.
fn note_holders(
    records: &mut Records,
    group: GroupId,
    pin: MessageId,
    given: &[EpochTag],
    told: Option<EpochTag>,
) {
    let key = stale_key(group).and(pin.0);
    let mut people = records.get::<Owed>(&key).map(|it| it.1).unwrap_or_default();
    for (epoch, _) in given.iter().filter_map(|&it| keyring::load(records, group, it)) {
        people.extend(epoch.roster.iter());
    }
    people.sort();
    people.dedup();
    told.inspect(|&it| drop_readers(records, group, it, &mut people));
    if people.is_empty() { records.erase_all(&key) } else { records.put(&key, &(pin, people)) }
}

/// Erases what a message that has expired has left here.
pub fn forget(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let Some(pin) = words_of(message) else { return };
    // An ID lets a text be guessed. But one that is kept for longer than this stays replaced, also if it is only
    // quoted here: a copy that ends it then lasts as long.
    let is_end = pin.replaces.contains(&pin.of);
    for id in pin.replaces.into_iter().chain([message.id]) {
        let key = replaced_key(group, id);
        if records.has(&key)
            && (id == message.id
                || (is_end || !records.has(&outlasted_key(group, id)))
                    && !search::has_message(records, group, id, |_| true))
        {
            outlived::on_expiry(records, group, unpinned(id));
            records.erase_all(&key);
            records.erase_all(&stale_key(group).and(id.0));
        }
    }
    records.delete(&age_key(group, place));
    let mut all = load(records, group);
    all.retain_mut(|it| {
        it.epochs.retain(|&epoch| epoch != place.0);
        !it.epochs.is_empty()
            || it.place.0 != place.0 && archive::message_at(records, group, it.place).is_some()
    });
    records.replace_secret(&current_key(group), Some(&all).filter(|it| !it.is_empty()));
}

/// Whether a message is a pin that another has replaced. That is how its words are withdrawn.
pub fn is_replaced(records: &Records, group: GroupId, message: &Message) -> bool {
    message.pin().is_some()
        && (records.has(&replaced_key(group, message.id))
            || outlived::has(records, group, unpinned(message.id)))
}

/// It has the pins of an earlier seat, or one that nobody vouches for, only for as long as there is no other.
pub fn brief(present: Present) -> Brief {
    let (mut all, mut brief) = (load(present.records, present.group()), Brief::default());
    let has_none = all.is_empty();
    all.extend(has_none.then(|| left_by_inviter(present)).flatten());
    for (current, (message, pin)) in all.iter().filter_map(|it| Some((it, it.read(present)?))) {
        brief.pins.push(Pinned {
            id: pin.of,
            text: pin.text,
            by: message.sender,
            sent_at_unix_s: message.sent_at_unix_s,
            is_copy: current.is_copy,
            is_unconfirmed: has_none || !current.is_confirmed(present),
        });
    }
    if brief.pins.iter().any(|it| !it.is_unconfirmed) {
        brief.pins.retain(|it| !it.is_unconfirmed);
    }
    brief.pins.sort_by_key(|it| (it.sent_at_unix_s, it.id));
    // The older ones too: a joiner in another camp may have one of those, and none in between.
    for id in all.iter().map(|it| it.of).chain(all.iter().flat_map(|it| it.replaces.clone())) {
        if brief.replaces.len() < MAX_REPLACED && !brief.replaces.contains(&id) {
            brief.replaces.push(id);
        }
    }
    brief
}

/// The copies of the pins that some of these members have not been given in their present seats, each with those people.
pub fn owed(present: Present, members: &[PersonId]) -> Vec<(PinCopy, Vec<PersonId>)> {
    let owed = |current: &Current| {
        let (epochs, mut to) = (current.epochs(present.records, present.group()), members.to_vec());
        to.retain(|&person| !epochs.iter().any(|it| present.is_of_seat(person, it)));
        (!to.is_empty()
            && current.is_confirmed(present)
            && !present.may_be_a_thiefs(current.place))
        .then_some(())?;
        Some((current.read(present)?.1, to))
    };
    load(present.records, present.group()).iter().filter_map(owed).collect()
}

/// A copy that ends the pins which some of them may take for current, and which are too far back for the brief to name.
pub fn owed_end(records: &Records, group: GroupId, members: &[PersonId]) -> Option<PinCopy> {
    let (all, mut stale) =
        (load(records, group), records.scan::<Owed>(&stale_key(group), usize::MAX));
    stale.retain(|(id, people)| {
        people.iter().any(|it| members.binary_search(it).is_ok())
            && !all.iter().any(|it| it.replaces.contains(id))
    });
    PinCopy::ending(stale.iter().map(|it| it.0).take(MAX_REPLACED).collect())
}

/// For how long the longest-lived of these pins is kept, as [`super::markers::life_s`] gives it.
pub fn life_s(records: &Records, group: GroupId, pins: &[MessageId]) -> Option<u32> {
    let life_s = |it: &Current| {
        let copy = archive::message_at(records, group, it.place).filter(|_| it.is_copy);
        let original = copy.and_then(|it| words_of(&it.1)).map(|it| it.keep_s);
        let sent = it.epochs(records, group).into_iter().map(|it| it.header.keep_s);
        sent.chain(original).map(|it| it.unwrap_or(u32::MAX)).max()
    };
    load(records, group).iter().filter(|it| pins.contains(&it.of)).filter_map(life_s).max()
}

/// The current pins whose senders had more in their ledgers. Those whom they left out may be people whom they had
/// removed, and no joiners.
pub fn ahead_of_the_ledger(present: Present) -> Vec<MessageId> {
    let (records, book) = (present.records, &present.keys.book);
    let is_ahead = |it: &Current| {
        let epoch = keyring::load(records, book.group(), it.place.0);
        epoch.is_some_and(|(it, _)| !book.has_all(records, &it.header.ledger))
    };
    load(records, book.group()).into_iter().filter(is_ahead).map(|it| it.of).collect()
}

impl Current {
    fn tags(&self) -> impl Iterator<Item = EpochTag> {
        self.epochs.iter().copied().chain(Some(self.place.0).filter(|it| !self.epochs.contains(it)))
    }

    fn epochs(&self, records: &Records, group: GroupId) -> Vec<Arc<Epoch>> {
        self.tags().filter_map(|it| Some(keyring::load(records, group, it)?.0)).collect()
    }

    fn is_confirmed(&self, present: Present) -> bool {
        self.tags().any(|it| present.is_of_own_seat(it))
    }

    /// Its message, and a copy with the time that it has left. No copy is shown for longer, or its words would be
    /// kept for as long as people join.
    fn read(&self, present: Present) -> Option<(Message, PinCopy)> {
        let (records, group) = (present.records, present.group());
        let (epoch, message) = archive::message_at(records, group, self.place)?;
        let words = words_of(&message)?;
        let came = records.get::<Age>(&age_key(group, self.place));
        let age_s = came.map_or(0, |it| it.secs(records.ran()));
        let left_s = |life_s: u64| u32::try_from(life_s.saturating_sub(age_s)).unwrap_or(u32::MAX);
        let keep_s = match self.is_copy {
            true => words.keep_s.map(|it| left_s(it.into())),
            false => epoch.header.keep_s.map(|it| left_s(expiry::life_s(it)).min(it).max(1)),
        };
        (keep_s != Some(0)).then_some((message, PinCopy { keep_s, ..words }))
    }
}

/// What a message pins, itself or as a copy.
fn words_of(message: &Message) -> Option<PinCopy> {
    if let [Extension::PinCopy(copy)] = &message.extensions[..] {
        return Some(copy.clone());
    }
    let (replaces, text) = (message.pin()?.replaces.clone(), message.content.text.clone());
    Some(PinCopy { of: message.id, replaces, text, keep_s: None })
}

fn load(records: &Records, group: GroupId) -> Vec<Current> {
    records.get(&current_key(group)).unwrap_or_default()
}

fn current_key(group: GroupId) -> Key {
    Key::of(Table::Pin, group).and("current")
}

/// It is erased with the pin's own row.
fn outlasted_key(group: GroupId, id: MessageId) -> Key {
    replaced_key(group, id).and("outlasted")
}

fn replaced_key(group: GroupId, pin: MessageId) -> Key {
    Key::of(Table::Pin, group).and("replaced").and(pin.0)
}

fn marked_key(group: GroupId, sender: PersonId) -> Key {
    Key::of(Table::Pin, group).and("marked").and(sender.0)
}

fn stale_key(group: GroupId) -> Key {
    Key::of(Table::Pin, group).and("stale")
}

fn age_key(group: GroupId, place: Place) -> Key {
    name_under(Key::of(Table::Pin, group).and("age"), place)
}
