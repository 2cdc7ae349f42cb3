//! What members have undone on the word of a revocation that a ruling has since taken back.
//!
//! They did it by ordinary updates, which don't say why. So those are told by what they did, and when:
//! the removal of someone who would be a puppet, or the return to a name or a time to keep that would be
//! due, while the revocation was believed. [`reckon`](super::deeds::reckon) blames them on the officer.
//!
//! One who was away can take an earlier, deliberate update for such a one. A person comes back only at the
//! user's word, but a setting does so unasked. So a member puts right only what it has changed itself, and a time
//! that now erases messages sooner.

use std::collections::BTreeSet;

use super::{
    Ledger,
    deeds::{Deed, Lost},
};
use crate::ids::PersonId;

/// A revocation that a ruling has taken back.
#[derive(Clone, Copy, Debug)]
pub struct FalseLoss {
    /// The key that it revoked.
    pub key: PersonId,
    /// Whose thief signed it.
    pub officer: PersonId,
    /// How this member saw it.
    pub lost: Lost,
    /// Until when a deed may have been done before the ruling, by the diary's clock.
    pub believed_until: u64,
}

/// Follows a diary as one who believed such a revocation.
pub(super) struct Mistake<'a> {
    loss: FalseLoss,
    ledger: &'a Ledger,
    me: PersonId,
    /// Those who would be puppets, and the name and time to keep that would be put back.
    puppets: BTreeSet<PersonId>,
    name: Option<&'a str>,
    keep_s: Option<Option<u32>>,
    /// Whether the diary has a record of it, and all are still to come.
    awaits_record: bool,
    /// Whether its key has been invited again.
    is_over: bool,
}

impl<'a> Mistake<'a> {
    pub fn new(loss: FalseLoss, ledger: &'a Ledger, me: PersonId, diary: &[(u64, Deed)]) -> Self {
        let awaits_record = recorders(&loss, diary).next().is_some();
        let (puppets, name, keep_s, is_over) = Default::default();
        Mistake { loss, ledger, me, puppets, name, keep_s, awaits_record, is_over }
    }

    /// Takes the next deed, which the `later` ones follow, and names the officer if it was such a mistake.
    /// What a real thief does is rightly undone.
    pub fn take(
        &mut self,
        (at, deed): &'a (u64, Deed),
        later: &'a [(u64, Deed)],
        is_thief: impl Fn(PersonId) -> bool,
    ) -> Option<PersonId> {
        let FalseLoss { key, officer, lost, believed_until } = self.loss;
        let seems_thief = |by: &PersonId| {
            (*by == key && lost.since <= *at && !self.is_over || self.puppets.contains(by))
                && !is_thief(*by)
        };
        // A member undoes first, and then records. One who was cut off may do both long after the ruling.
        // So does one who would be a puppet.
        let is_timely = |by: &PersonId| {
            lost.unaware_until <= *at
                && *by != key
                && !is_thief(*by)
                && (*at <= believed_until && !self.awaits_record && !self.is_over
                    || recorders(&self.loss, later).any(|it| it == *by))
        };
        // A later ruling may yet uphold the revocation, so the victim has to have been brought back.
        let is_mine_to_mend = |by: &PersonId| *by == self.me && self.ledger.seats().stands(key);
        let is_mistake = match deed {
            Deed::Invited { by, guests } => {
                if seems_thief(by) {
                    self.puppets.extend(guests.iter().filter(|it| !it.1).map(|it| it.0));
                } else {
                    guests.iter().for_each(|it| _ = self.puppets.remove(&it.0));
                    self.is_over |= lost.unaware_until <= *at
                        && !self.awaits_record
                        && guests.contains(&(key, false));
                }
                false
            }
            // This member's own removal of someone who is out declines to bring them back.
            Deed::Removed { by, whom: (whom, stood) } => {
                self.puppets.contains(whom) && (*stood || *by != self.me) && is_timely(by)
            }
            Deed::Recorded { notice, .. } => {
                self.awaits_record &= *notice != lost.notice;
                false
            }
            Deed::Renamed { by, from } => {
                let next = later.iter().find_map(|it| match &it.1 {
                    Deed::Renamed { from, .. } => Some(from.as_str()),
                    _ => None,
                });
                let to = next.unwrap_or(self.ledger.name());
                let is_undoing = self.name == Some(to) && is_timely(by);
                if !is_undoing {
                    self.name = seems_thief(by).then_some(self.name.unwrap_or(from));
                }
                is_undoing && (is_mine_to_mend(by) || from == to)
            }
            Deed::Retimed { by, from } => {
                let next = later.iter().find_map(|it| match it.1 {
                    Deed::Retimed { from, .. } => Some(from),
                    _ => None,
                });
                let to = next.unwrap_or(self.ledger.settings().keep_s());
                let is_undoing = self.keep_s == Some(to) && is_timely(by);
                if !is_undoing {
                    self.keep_s = seems_thief(by).then_some(self.keep_s.unwrap_or(*from));
                }
                is_undoing
                    && (is_mine_to_mend(by) || to.unwrap_or(u32::MAX) <= from.unwrap_or(u32::MAX))
            }
            Deed::Fell(_) | Deed::Reinstated { .. } | Deed::Appointed { .. } => false,
        };
        is_mistake.then_some(officer)
    }
}

fn recorders(loss: &FalseLoss, diary: &[(u64, Deed)]) -> impl Iterator<Item = PersonId> {
    diary.iter().filter_map(|it| match it.1 {
        Deed::Recorded { by, notice, .. } if notice == loss.lost.notice => Some(by),
        _ => None,
    })
}
