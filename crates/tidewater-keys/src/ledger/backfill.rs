//! Fetching what came before the summary that a node began at.
//!
//! A joiner or a wiped node needs only a summary to agree. But if that were all it ever had, the
//! ledger's past would die out as its holders are replaced, and nobody could bring back a member who
//! has been away. So it fetches all of the past, a *stretch* at a time and the latest first. Each
//! leads up to the first update that it has, whose ID is a hash of it all, so it needs nobody's word.

use std::{collections::BTreeSet, time::Duration};

use super::pages::Gathering;
use crate::{ids::PersonId, time::Instant, tuning};

/// How far that has got.
#[derive(Default)]
pub struct Backfill {
    /// The pages of the next stretch.
    pub gathering: Gathering,
    /// Whether a member's ledger is apart for want of it, so that agreement waits for it.
    pub is_pressing: bool,
    /// Those who had none of it. They may be fetching it too, so they are asked again, ever more seldom.
    lacking: BTreeSet<PersonId>,
    pause: Duration,
    paused_at: Instant,
}

impl Backfill {
    /// Whether this peer has lately been asked in vain.
    pub fn is_lacking(&self, peer: PersonId) -> bool {
        self.lacking.contains(&peer)
    }

    /// Whether so many have been that no more are sought out. Those who speak are still asked.
    pub fn is_fruitless(&self) -> bool {
        self.lacking.len() >= tuning::PAST_LEADS
    }

    /// This peer has been asked in vain.
    pub fn on_lacking(&mut self, now: Instant, peer: PersonId) {
        if self.lacking.is_empty() {
            let (least, most) = tuning::PAST_PAUSES;
            (self.pause, self.paused_at) = ((2 * self.pause).clamp(least, most), now);
        }
        self.lacking.insert(peer);
    }

    /// A stretch has come, and anyone may have the next.
    pub fn on_stretch(&mut self) {
        *self = Backfill { is_pressing: self.is_pressing, ..Backfill::default() };
    }

    /// Forgets what is kept only for a while.
    pub fn expire(&mut self, now: Instant) {
        self.gathering.expire(now);
        if now - self.paused_at >= self.pause {
            self.lacking.clear();
        }
    }
}
