//! The ration on new leaves.
//!
//! A ticket costs its sender a few hundred bytes, and the group a commit and a Welcome, under
//! another member's name. So each member gets only so many, and one who wants more is named.

use std::collections::BTreeMap;

use crate::{epochs::branch::Foothold, ids::PersonId, rations::Rations, time::Instant, tuning};

/// How many new leaves each member of a group has lately asked for.
pub struct Leaves {
    rations: Rations,
    /// The highest that each has signed. A lower one is someone's replay, and costs them nothing.
    serials: BTreeMap<PersonId, u64>,
}

impl Default for Leaves {
    fn default() -> Leaves {
        Leaves { rations: Rations::new(tuning::LEAF_RATION.per_s), serials: BTreeMap::new() }
    }
}

impl Leaves {
    /// Charges a genuine ticket to its owner, unless it is one too many.
    pub fn admits(&mut self, now: Instant, owner: PersonId, serial: u64) -> bool {
        let is_admitted = self.rations.allows(now, owner, tuning::LEAF_RATION.at_once);
        if is_admitted {
            self.charge(now, owner, serial);
        }
        is_admitted
    }

    /// Charges the tickets that a head has granted, or each member would have a ration to give.
    pub fn on_head(&mut self, now: Instant, head: &Foothold, stands: impl Fn(PersonId) -> bool) {
        for owner in head.epoch.members(true).filter(|&owner| stands(owner)) {
            self.charge(now, owner, head.state.serial(owner));
        }
    }

    /// Those whose tickets have lately been turned away.
    pub fn flooding(&self, now: Instant) -> impl Iterator<Item = PersonId> + '_ {
        self.rations.flooding(now)
    }

    fn charge(&mut self, now: Instant, owner: PersonId, serial: u64) {
        if serial > self.serials.get(&owner).copied().unwrap_or(0) {
            self.serials.insert(owner, serial);
            self.rations.charge(now, owner, tuning::MOST_PACKAGE_BYTES as u64);
        }
    }
}
