//! How much each person may make a node keep: a lot at once, and then a little each second.
//!
//! A ration only delays. What it turns away stays with its author, and is fetched again later.

use std::collections::BTreeMap;

use crate::{ids::PersonId, time::Instant, tuning};

/// How something came to this node.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// By the push, or from someone who is not cleared.
    Unvouched,
    /// In the answer of this member, who holds it.
    Member(PersonId),
}

impl Source {
    /// The member whose answer it is in.
    pub fn member(self) -> Option<PersonId> {
        if let Source::Member(holder) = self { Some(holder) } else { None }
    }

    /// Whether its author's ration may turn it away.
    ///
    /// What another member has taken is always taken, or honest members would differ for good over
    /// which parts of a flood they hold. It is charged all the same, so the flood soon finds every
    /// ration spent, and the whole group takes about as much of it as one node would.
    pub fn is_rationed(self, author: PersonId) -> bool {
        !matches!(self, Source::Member(holder) if holder != author)
    }
}

#[derive(Clone, Copy, Default)]
struct Account {
    owed_bytes: u64,
    as_of: Instant,
    /// Until when its owner counts as flooding.
    blamed_until: Instant,
}

/// Everyone's rations of one thing.
pub struct Rations {
    bytes_per_s: u64,
    accounts: BTreeMap<PersonId, Account>,
}

impl Rations {
    /// Each is replenished at this rate.
    pub fn new(bytes_per_s: u64) -> Rations {
        Rations { bytes_per_s, accounts: BTreeMap::new() }
    }

    /// How much of a person's is in use.
    pub fn owed(&self, now: Instant, person: PersonId) -> u64 {
        self.accounts.get(&person).map_or(0, |account| account.owed(now, self.bytes_per_s))
    }

    /// Whether a person has used less than `limit`. If not, they are noted as flooding.
    pub fn allows(&mut self, now: Instant, person: PersonId, limit: u64) -> bool {
        let is_left = self.owed(now, person) < limit;
        if !is_left {
            self.accounts.entry(person).or_default().blamed_until = now + tuning::FLOOD_MEMORY;
        }
        is_left
    }

    /// Uses some of a person's, even if none is left.
    pub fn charge(&mut self, now: Instant, person: PersonId, bytes: u64) {
        let owed_bytes = self.owed(now, person) + bytes;
        let account = self.accounts.entry(person).or_default();
        (account.owed_bytes, account.as_of) = (owed_bytes, now);
    }

    /// Gives back some of what a person has used.
    pub fn refund(&mut self, now: Instant, person: PersonId, bytes: u64) {
        let owed_bytes = self.owed(now, person).saturating_sub(bytes);
        if let Some(account) = self.accounts.get_mut(&person) {
            (account.owed_bytes, account.as_of) = (owed_bytes, now);
        }
    }

    /// Those who have lately been turned away.
    pub fn flooding(&self, now: Instant) -> impl Iterator<Item = PersonId> + '_ {
        let blamed = self.accounts.iter().filter(move |(_, account)| now < account.blamed_until);
        blamed.map(|(&person, _)| person)
    }

    /// Forgets those whose rations are whole again.
    pub fn expire(&mut self, now: Instant) {
        let rate = self.bytes_per_s;
        self.accounts.retain(|_, it| it.owed(now, rate) > 0 || now < it.blamed_until);
    }
}

impl Account {
    fn owed(&self, now: Instant, bytes_per_s: u64) -> u64 {
        let repaid = (now - self.as_of).as_micros() * u128::from(bytes_per_s) / 1_000_000;
        self.owed_bytes.saturating_sub(repaid.try_into().unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_overdrawn_ration_comes_back_once_its_debt_is_paid_and_touches_no_other() {
        let (mut rations, start) = (Rations::new(10), Instant::default());
        let (greedy, modest) = (PersonId([1; 32]), PersonId([2; 32]));
        let after = |seconds| start + Duration::from_secs(seconds);
        rations.charge(start, greedy, 300);

        assert!(!rations.allows(after(20), greedy, 100) && rations.allows(after(20), modest, 100));
        assert!(rations.flooding(after(20)).eq([greedy]));
        assert!(rations.allows(after(21), greedy, 100));
        rations.expire(after(30) + tuning::FLOOD_MEMORY);
        assert!(rations.accounts.is_empty());
    }
}
