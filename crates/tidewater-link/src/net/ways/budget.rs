//! The one budget for all *tries*: soundings, searches, probes and repeated openings.
//!
//! Every brake needs a timed answer, and full air gives hardly any. So a jam passes for a split, and the tries
//! of all who are in it would keep it full for good. The budget needs no answer: each try shrinks it, and only
//! answers restore it. Beside a real split there are neighbours who would answer, so a node that runs low
//! sounds the one whom it last heard, as a *control*. And one that hears nothing at all is in no jam.

use std::{collections::BTreeSet, net::SocketAddr};

use super::{CONGESTED, Place, Seconds, Ways, age};
use crate::{ids::PersonId, time::Instant};

/// The tries that may go unanswered: after a prompt answer, and after one that has met a queue at home.
const SIZES: (f32, f32) = (16.0, 8.0);
/// What each second adds. Among a hundred on slow air that is a fifth of it, with the answers.
const TRICKLE: f32 = 0.75;
/// While nothing at all is heard that doubles in this time: as a rule, and after a sign of a jam.
const DOUBLINGS: (Seconds, Seconds) = (0.2, 0.7);
/// Once half is spent, a control follows so many tries.
const TRIES_PER_CONTROL: u8 = 4;
/// Air that seems to be the node's own may be shared after all, if for so long it hears so many and has no answer,
const SIGNS_OF_SHARING: (Seconds, usize) = (1.0, 4);
/// or none that has met a shorter queue than this.
const OWN_QUEUE: Seconds = 0.3;

#[derive(Default)]
pub struct Budget {
    debt: Option<Debt>,
    /// When anything last came, and the last peer who was heard with no relay between.
    heard_at: Instant,
    neighbour: Option<PersonId>,
    /// Whether an answer has met a queue at home since the last prompt one.
    is_queued: bool,
}

/// The tries since the last prompt answer.
#[derive(Default)]
struct Debt {
    since: Instant,
    spent: f32,
    as_of: Instant,
    /// Those that count towards the next control.
    unchecked: u8,
    /// The first few addresses from which anything has come meanwhile.
    voices: BTreeSet<SocketAddr>,
}

impl Budget {
    pub fn on_datagram(&mut self, now: Instant, from: SocketAddr) {
        self.heard_at = now;
        if let Some(debt) = self.debt.as_mut().filter(|it| it.voices.len() < SIGNS_OF_SHARING.1) {
            debt.voices.insert(from);
        }
    }

    pub fn on_neighbour(&mut self, person: PersonId) {
        self.neighbour = Some(person);
    }

    /// An answer has met no queue, so the tries before it have made none.
    pub(super) fn restore(&mut self) {
        (self.debt, self.is_queued) = (None, false);
    }

    /// Whom to sound as a control, if one is due.
    pub fn take_control(&mut self) -> Option<PersonId> {
        self.debt.as_mut().filter(|it| it.unchecked >= TRIES_PER_CONTROL)?.unchecked = 0;
        self.neighbour
    }

    fn size(&self) -> f32 {
        if self.is_queued { SIZES.1 } else { SIZES.0 }
    }

    fn debt_at(&mut self, now: Instant) -> &mut Debt {
        let debt = self.debt.get_or_insert_with(|| Debt { since: now, ..Debt::default() });
        // Silence says nothing while nobody is tried.
        self.heard_at = if debt.spent < 1.0 { now } else { self.heard_at };
        let may_be_jam = self.is_queued || debt.voices.len() >= SIGNS_OF_SHARING.1;
        let doubling = if may_be_jam { DOUBLINGS.1 } else { DOUBLINGS.0 };
        let rate = TRICKLE * (age(now, self.heard_at) / doubling - 1.0).clamp(0.0, 12.0).exp2();
        (debt.spent, debt.as_of) = ((debt.spent - rate * age(now, debt.as_of)).max(0.0), now);
        debt
    }
}

impl Ways {
    /// Whether the budget has room for a try.
    pub fn has_budget(&mut self, now: Instant) -> bool {
        !self.is_budgeted(now) || self.budget.debt_at(now).spent + 1.0 <= self.budget.size()
    }

    /// Pays for one, and says whether there was room.
    pub fn spend_try(&mut self, now: Instant) -> bool {
        if !self.has_budget(now) {
            return false;
        }
        let (size, is_budgeted) = (self.budget.size(), self.is_budgeted(now));
        let debt = self.budget.debt_at(now);
        debt.spent += 1.0;
        if is_budgeted {
            debt.unchecked = debt.unchecked.saturating_add((2.0 * debt.spent > size).into());
        } else {
            debt.spent = debt.spent.min(size - f32::from(TRIES_PER_CONTROL));
        }
        debug_assert!(debt.spent <= size, "the budget is overdrawn");
        true
    }

    /// An answer from this place has met this queue. A late one makes up for one try.
    pub(super) fn earn_tries(&mut self, now: Instant, place: Place, queue: Seconds) {
        // A toll comes of a queue that overflows, however short it is.
        let is_own = self.has_own_air() && self.path(place).toll.at(now) <= CONGESTED;
        if queue <= if is_own { OWN_QUEUE } else { CONGESTED } {
            return self.budget.restore();
        }
        self.budget.is_queued |= place == Place::Home;
        let size = self.budget.size();
        if let Some(debt) = &mut self.budget.debt {
            debt.spent = (debt.spent - 1.0).clamp(0.0, size);
        }
    }

    /// Whether this node's tries may be adding to a jam.
    fn is_budgeted(&self, now: Instant) -> bool {
        let (time, voices) = SIGNS_OF_SHARING;
        let is_shared = |it: &Debt| age(now, it.since) >= time && it.voices.len() >= voices;
        self.luck.is_crowd()
            && (!self.has_own_air() || self.budget.debt.as_ref().is_some_and(is_shared))
    }
}
