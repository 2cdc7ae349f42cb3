//! Which pins are a group's brief, and who has been given each.
//!
//! A pin is current until another names it. That only ever grows, so the order in which they come makes no
//! difference. The rows have no text: that is read from the archive, and expires there.

use serde::{Deserialize, Serialize};

use super::{archive, search, twins::Place};
use crate::{
    api::{Brief, Extension, MAX_REPLACED, Message, PinCopy, Pinned},
    codec,
    epochs::{header::EpochTag, keyring, roster::Roster},
    ids::{GroupId, MessageId},
    ledger::book::Book,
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
    /// The message that is shown for it.
    place: Place,
    is_copy: bool,
    /// The highest epochs under which those words have been sent.
    epochs: Vec<EpochTag>,
}

/// Takes in a message that has been sealed and is not marked. It may be given again.
pub fn note(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let Some(PinCopy { of, replaces, text, .. }) = words_of(message) else { return };
    let (words, is_copy) = (codec::hash("pin", &(of, &replaces, text)), of != message.id);
    replaces.iter().for_each(|&it| records.put(&replaced_key(group, it), &()));
    let mut all = load(records, group);
    let is_void = records.has(&replaced_key(group, of))
        || all.iter().any(|it| it.replaces.contains(&of) || it.of == of && !it.is_copy);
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

/// Erases what a message that has expired has left here.
pub fn forget(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let Some(pin) = words_of(message) else { return };
    // An ID lets a text be guessed. But one that is kept for longer than this stays replaced.
    for id in pin.replaces.into_iter().chain([message.id]) {
        let key = replaced_key(group, id);
        if records.has(&key)
            && (id == message.id || !search::has_message(records, group, id, |_| true))
        {
            records.erase_all(&key);
        }
    }
    let mut all = load(records, group);
    all.retain(|it| it.place != place);
    records.replace_secret(&current_key(group), Some(&all).filter(|it| !it.is_empty()));
}

/// Whether a message is a pin that another has replaced. That is how its words are withdrawn.
pub fn is_replaced(records: &Records, group: GroupId, message: &Message) -> bool {
    message.pin().is_some() && records.has(&replaced_key(group, message.id))
}

pub fn brief(records: &Records, group: GroupId) -> Brief {
    let (all, mut brief) = (load(records, group), Brief::default());
    for (current, (message, pin)) in
        all.iter().filter_map(|it| Some((it, read(records, group, it)?)))
    {
        let (by, sent_at_unix_s, is_copy) =
            (message.sender, message.sent_at_unix_s, current.is_copy);
        brief.pins.push(Pinned { id: pin.of, text: pin.text, by, sent_at_unix_s, is_copy });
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

/// The copy of a pin, if its readers so far `leave_out` someone.
///
/// A copy that expires is not copied, or those words would be kept for as long as people join.
pub fn owed(
    records: &Records,
    group: GroupId,
    leave_out: impl Fn(&[Roster]) -> bool,
) -> Option<PinCopy> {
    load(records, group).iter().find_map(|current| {
        let epochs = current.epochs.iter().filter_map(|&it| keyring::load(records, group, it));
        leave_out(&Vec::from_iter(epochs.map(|(it, _)| it.roster.clone()))).then_some(())?;
        Some(read(records, group, current)?.1).filter(|it| !current.is_copy || it.keep_s.is_none())
    })
}

/// For how long the longest-lived of these pins is kept, as [`super::markers::life_s`] gives it.
pub fn life_s(records: &Records, group: GroupId, pins: &[MessageId]) -> Option<u32> {
    let life_s = |it: &Current| {
        let (epoch, message) = archive::message_at(records, group, it.place)?;
        Some(
            if it.is_copy { words_of(&message)?.keep_s } else { epoch.header.keep_s }
                .unwrap_or(u32::MAX),
        )
    };
    load(records, group).iter().filter(|it| pins.contains(&it.of)).filter_map(life_s).max()
}

/// Whether the ledger has all that the senders of the current pins had. Until then, those whom they left out may be
/// people whom they had removed, and no joiners.
pub fn are_borne_out(records: &Records, book: &Book) -> bool {
    let epoch = |it: Current| keyring::load(records, book.group(), it.place.0);
    let mut epochs = load(records, book.group()).into_iter().filter_map(epoch);
    epochs.all(|(it, _)| book.has_all(records, &it.header.ledger))
}

fn read(records: &Records, group: GroupId, current: &Current) -> Option<(Message, PinCopy)> {
    let (epoch, message) = archive::message_at(records, group, current.place)?;
    let copy = PinCopy { keep_s: epoch.header.keep_s, ..words_of(&message)? };
    Some((message, copy))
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

fn replaced_key(group: GroupId, pin: MessageId) -> Key {
    Key::of(Table::Pin, group).and("replaced").and(pin.0)
}
