//! The largest datagram that gets through.
//!
//! On a lossy link no evidence is conclusive, so both mistakes are made cheap. The limit halves
//! when large datagrams have vanished where smaller ones arrived: at once if none of full size has
//! ever got through, and reluctantly if one has. Larger ones are tried again at once, and then ever
//! more rarely. What keeps being lost goes in smaller datagrams still, so every frame gets through
//! whatever is believed here.

use std::time::Duration;

use crate::{MAX_DATAGRAM_BYTES, net::tuning, time::Instant};

/// One belief for all peers.
pub struct Mtu {
    limit: usize,
    /// The largest that has arrived since the start.
    proven: usize,
    latest: usize,
    /// The sizes of those that have vanished since one as large last arrived.
    misses: Vec<usize>,
    /// When a datagram may next exceed the limit, and how long the one after that has to wait.
    probe_at: Instant,
    probe_wait: Duration,
}

impl Mtu {
    pub fn new() -> Mtu {
        Mtu {
            limit: MAX_DATAGRAM_BYTES,
            proven: 0,
            latest: 0,
            misses: Vec::new(),
            probe_at: Instant::default(),
            probe_wait: tuning::MTU_PROBE_WAITS.0,
        }
    }

    /// The size for a datagram whose contents have been lost this often.
    pub fn bytes(&self, now: Instant, losses: u8) -> usize {
        let bytes = match losses {
            0 if now >= self.probe_at => self.limit * 2,
            1..tuning::LOSSES_PER_HALVING if self.is_guess() => self.proven.max(self.limit / 2),
            1..tuning::LOSSES_PER_HALVING if self.is_doubted() => self.limit / 2,
            // Most of those losses were under a limit that has come down since.
            _ => self.limit.min(MAX_DATAGRAM_BYTES >> (losses / tuning::LOSSES_PER_HALVING).min(8)),
        };
        bytes.clamp(tuning::LEAST_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES)
    }

    pub fn on_sent(&mut self, now: Instant, bytes: usize) {
        if bytes > self.limit {
            self.probe_at = now + self.probe_wait;
            self.probe_wait = (self.probe_wait * 2).min(tuning::MTU_PROBE_WAITS.1);
        }
    }

    /// The size of the last datagram that arrived.
    pub fn latest(&self) -> usize {
        self.latest
    }

    pub fn on_acked(&mut self, now: Instant, bytes: usize) {
        self.latest = bytes;
        self.misses.retain(|&miss| is_larger(miss, bytes));
        if is_larger(bytes, self.limit) {
            (self.probe_at, self.probe_wait) = (now, tuning::MTU_PROBE_WAITS.0);
        }
        (self.limit, self.proven) = (self.limit.max(bytes), self.proven.max(bytes));
    }

    /// A datagram has vanished, and its peer has since acknowledged one of `arrived` bytes.
    pub fn on_missed(&mut self, now: Instant, bytes: usize, arrived: usize) {
        // Halving would not have saved a smaller one, and a larger one was only a probe.
        if (self.limit / 2..=self.limit).contains(&bytes) && is_larger(bytes, arrived) {
            self.misses.push(bytes);
        }
        let is_unproven = self.is_guess() && self.misses.iter().all(|&miss| miss > self.proven);
        let enough = if is_unproven { tuning::MTU_MISSES.0 } else { tuning::MTU_MISSES.1 };
        if self.misses.len() >= enough {
            let limit = (self.limit / 2).max(tuning::LEAST_DATAGRAM_BYTES);
            let probe_at = now + tuning::MTU_PROBE_WAITS.0;
            *self = Mtu { limit, proven: self.proven, probe_at, ..Mtu::new() };
        }
    }

    /// Whether enough have vanished to spare retries the risk, though not yet to lower the limit.
    fn is_doubted(&self) -> bool {
        self.misses.len() > tuning::MTU_MISSES.0
    }

    /// Whether the limit is still the one assumed at the start, and nothing has borne it out.
    fn is_guess(&self) -> bool {
        self.limit == MAX_DATAGRAM_BYTES && is_larger(self.limit, self.proven)
    }
}

/// By more than headers vary.
fn is_larger(bytes: usize, than: usize) -> bool {
    bytes > than + than / 16
}

#[cfg(test)]
mod tests {
    use super::*;

    fn halved() -> Mtu {
        let mut mtu = Mtu::new();
        (0..tuning::MTU_MISSES.0).for_each(|_| mtu.on_missed(Instant(0), 1190, 30));
        mtu
    }

    #[test]
    fn a_wrong_halving_is_undone_by_one_probe() {
        let (mut mtu, later) = (halved(), Instant(0) + tuning::MTU_PROBE_WAITS.0);
        assert_eq!(mtu.bytes(Instant(0), 0), 600);
        assert_eq!(mtu.bytes(later, 0), 1200);
        mtu.on_sent(later, 1200);
        assert_eq!(mtu.bytes(later, 0), 600);
        mtu.on_acked(later, 1200);
        assert_eq!(mtu.bytes(later, 1), 1200);
    }

    #[test]
    fn only_a_datagram_as_large_clears_the_misses() {
        let (few, many) = tuning::MTU_MISSES;
        for (arrived, misses, limit) in [(700, few, 600), (1180, many, 1200)] {
            let mut mtu = Mtu::new();
            for _ in 0..misses {
                mtu.on_acked(Instant(0), arrived);
                mtu.on_missed(Instant(0), 1190, 30);
            }
            assert_eq!(mtu.bytes(Instant(0), 1), limit);
        }
    }

    #[test]
    fn the_first_retry_is_of_a_size_that_is_likely_to_arrive() {
        let mut mtu = Mtu::new();
        assert_eq!([0, 1].map(|losses| mtu.bytes(Instant(0), losses)), [1200, 600]);
        mtu.on_acked(Instant(0), 900);
        assert_eq!(mtu.bytes(Instant(0), 1), 900);
        mtu.on_acked(Instant(0), 1190);
        assert_eq!(mtu.bytes(Instant(0), 1), 1200);
    }

    #[test]
    fn a_burst_of_losses_does_not_halve_a_size_that_has_arrived() {
        let mut mtu = Mtu::new();
        mtu.on_acked(Instant(0), 1190);
        (0..5).for_each(|_| mtu.on_missed(Instant(0), 1190, 30));
        assert_eq!([0, 1].map(|losses| mtu.bytes(Instant(0), losses)), [1200, 600]);
        mtu.on_acked(Instant(0), 1190);
        assert_eq!(mtu.bytes(Instant(0), 1), 1200);
    }

    #[test]
    fn what_was_lost_for_its_size_is_not_halved_twice() {
        assert_eq!(halved().bytes(Instant(0), tuning::LOSSES_PER_HALVING), 600);
    }
}
