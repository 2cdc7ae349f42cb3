//! How long a page of messages is.
//!
//! The link rests for a round trip after each page, so a fast one needs long pages. But nothing is shown
//! until its page is whole, so a slow one needs short pages. An asker comes back as soon as it has a
//! page, which tells how fast the way is. See journal/network-recovery.md.

use std::collections::BTreeMap;

use crate::{ids::PersonId, time::Instant, tuning};

/// The pages that one group has just served: to whom, when, and how long they were.
#[derive(Default)]
pub struct Pages(BTreeMap<PersonId, (Instant, usize)>);

impl Pages {
    /// How many bytes this peer is given now.
    pub fn next(&self, now: Instant, peer: PersonId) -> usize {
        let (pace, most) = tuning::LONG_PAGES;
        let fitting = |&(at, bytes): &(Instant, usize)| {
            (bytes as f32 * pace.div_duration_f32(now - at).min(2.0)) as usize
        };
        self.0.get(&peer).map_or(0, fitting).clamp(tuning::PAGE_BYTES, most)
    }

    /// A member has been given so many.
    pub fn on_served(&mut self, now: Instant, peer: PersonId, bytes: usize) {
        self.0.retain(|_, (at, _)| now - *at < tuning::LONG_PAGES.0);
        self.0.insert(peer, (now, bytes));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The first pages for an asker whose link takes so many bytes a second.
    fn lengths(bytes_per_s: f32) -> [usize; 4] {
        let (mut pages, mut now, peer) = (Pages::default(), Instant(0), PersonId([1; 32]));
        [(); 4].map(|()| {
            let bytes = pages.next(now, peer);
            pages.on_served(now, peer, bytes);
            now = now + Duration::from_secs_f32(bytes as f32 / bytes_per_s);
            bytes
        })
    }

    #[test]
    fn pages_grow_on_a_fast_link_and_not_on_a_slow_one() {
        assert_eq!(lengths(250_000.0), [32_000, 64_000, 128_000, 128_000]);
        assert_eq!(lengths(16_000.0), [32_000; 4]);
    }
}
