//! The state that all the parts of one group work on.

use std::collections::BTreeMap;

use super::quota::Quota;
use crate::{
    context::Context,
    epochs::Keys,
    ids::{GroupId, PersonId},
    ledger::update::SignedUpdate,
    messages::Mail,
    rations::Source,
    repair::Repair,
    spread::Spread,
    time::{Instant, earliest},
};

/// One group's state in each of the layers below. It is to the parts of a group what the
/// [`Context`] is to the groups of a node: it is lent to each in turn, and decides nothing.
pub struct Common {
    pub id: GroupId,
    pub keys: Keys,
    pub mail: Mail,
    pub spread: Spread,
    pub repair: Repair,
    pub quota: Quota,
}

impl Common {
    pub fn load(cx: &mut Context, id: GroupId) -> Common {
        let keys = Keys::load(id, &mut cx.local());
        keys.book.profiles().for_each(|profile| cx.learn_address(profile));
        Common {
            id,
            repair: Repair::load(cx, id, &keys.book),
            mail: Mail::load(id, cx.me, cx.fresh_run, &cx.records, cx.now, &keys),
            keys,
            spread: Spread::new(id),
            quota: Quota::load(id, &cx.records),
        }
    }

    pub fn deadline(&self, cx: &Context) -> Option<Instant> {
        earliest([
            self.keys.deadline(cx.now, cx.trips(1)),
            self.mail.inbox.deadline(&cx.records),
            self.mail.roll_calls.deadline(),
            self.spread.deadline(),
            self.repair.deadline(cx),
        ])
    }

    /// Forgets what is kept only for a while.
    pub fn expire(&mut self, now: Instant) {
        self.keys.book.expire(now);
        self.mail.expire(now);
        self.quota.updates.expire(now);
    }

    /// Whether the group's ledger has yet to come.
    pub fn is_prospect(&self) -> bool {
        self.keys.book.updates().next().is_none()
    }

    /// Whether this person has a seat.
    pub fn seats(&self, person: PersonId) -> bool {
        self.keys.book.seats().stands(person)
    }

    /// Whether this person has ever had a seat in the group, by anyone's account.
    pub fn knows(&self, person: PersonId) -> bool {
        self.keys.book.profile(person).is_some()
    }

    /// Someone without a seat can't be removed for asking too much, so they get what room is left.
    pub fn has_room_for(&self, cx: &Context, peer: PersonId) -> bool {
        self.seats(peer) || cx.has_room_to_spare(0)
    }

    /// What an answer from this peer counts as.
    pub fn source(&self, peer: PersonId) -> Source {
        if self.seats(peer) { Source::Member(peer) } else { Source::Unvouched }
    }

    /// Whether this peer is unknown, or anyone is for whom a message is held.
    pub fn lacks_a_name(&self, peer: PersonId) -> bool {
        !self.knows(peer) || self.mail.archive.has_reader(|reader| !self.knows(reader))
    }

    /// The ledger has taken these updates.
    pub fn on_updates(&mut self, cx: &mut Context, new: &[SignedUpdate]) {
        self.quota.charge(cx.now, &self.keys, new);
        let mut latest = BTreeMap::new();
        for profile in new.iter().flat_map(|update| update.profiles()) {
            cx.learn_address(profile);
            latest.insert(profile.person, profile);
        }
        // An empty disk takes its first version from a clock, which may have been lost with the
        // old one. So between the cards of two disks, the later to come is believed.
        for (person, profile) in latest {
            if self.keys.book.profile(person).is_some_and(|known| known.card != profile.card) {
                cx.overrule_address(profile);
            }
        }
    }
}
