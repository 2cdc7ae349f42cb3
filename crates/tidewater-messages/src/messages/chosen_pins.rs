//! The brief of a group whose ledger names it, as that of a group with admins does.
//!
//! The ledger has a hash of each [pin](super::pins)'s words, and any message with those words will do: the original,
//! or anybody's copy. No other pin is shown, and none ends it.

use std::collections::BTreeMap;

use tidewater_base::terms::MAX_PINS;

use super::{
    held_pins::{self, Held, words_of},
    present::Present,
};
use crate::{
    api::{Message, PinCopy},
    codec,
    ledger::{
        settings::{PinHash, Setting},
        update::Action,
    },
};

/// The hash by which a ledger names the pin that a message is, or is a copy of.
pub fn hash_of(message: &Message) -> Option<PinHash> {
    words_of(message).as_ref().map(hash)
}

/// It covers all that a true copy repeats.
pub(super) fn hash(pin: &PinCopy) -> PinHash {
    codec::hash("pin", &(pin.of, &pin.replaces, &pin.text))
}

/// The hashes that the ledger names, and whose words have yet to come or have expired.
pub(super) fn unseen(present: Present) -> impl Iterator<Item = PinHash> {
    let named = present.keys.book.settings().brief().unwrap_or_default().iter().copied();
    named.filter(move |&it| held_pins::with_words(present.records, present.group(), it).is_empty())
}

/// The last brief that was not all a thief's, if the one that the ledger names is. A revocation puts that back by itself.
/// Pins that are [`unseen`] have no say in that, and stay.
pub fn before_theft(present: Present) -> Option<Vec<PinHash>> {
    let book = &present.keys.book;
    let is_thiefs =
        |it: Held| it.thief(present.records, book).is_some_and(|by| !book.is_revoked(by));
    let is_stolen = |pins: &[PinHash]| {
        let held = |&words| held_pins::with_words(present.records, present.group(), words);
        pins.iter().flat_map(held).map(is_thiefs).min() == Some(true)
    };
    is_stolen(book.settings().brief()?).then_some(())?;
    let chosen = book.ranked().filter_map(|(depth, update)| match &update.action {
        Action::Set(Setting::Brief(pins)) => Some(((depth, update.id()), pins.clone())),
        _ => None,
    });
    let summarised = book.base().and_then(|it| it.settings.brief()).map(<[_]>::to_vec);
    let all = summarised.into_iter().chain(BTreeMap::from_iter(chosen).into_values());
    let mut earlier = all.rev().find(|it| !is_stolen(it))?;
    earlier.extend(Vec::from_iter(unseen(present).filter(|it| !earlier.contains(it))));
    earlier.truncate(MAX_PINS);
    Some(earlier)
}
