//! When a node sends its beacon.
//!
//! Multicast goes at a radio's slowest rate, so all nodes on a link share one budget of airtime, as
//! in RTCP (RFC 3550, 6.2). Each counts what it hears against that budget, and waits its turn. Only
//! the first beacon of a node that has just arrived never waits.

use std::time::{Duration, Instant};

/// The share of the air that beacons take while nodes keep arriving, and when none does.
const BUSY_SHARE: f32 = 0.006;
const IDLE_SHARE: f32 = 0.001;
/// How far beacons may run ahead of their share, so that a small team is not kept waiting.
const BURST: Duration = Duration::from_secs(1);
/// How far they can fall into debt, so that a flood silences nobody for long after it ends.
const MOST_DEBT: Duration = Duration::from_secs(30);
/// The least time over which answers to a newcomer are spread, and between two idle beacons.
const LEAST_ROUND: Duration = Duration::from_millis(500);
const LEAST_INTERVAL: Duration = Duration::from_secs(5);
/// The waits between a node's first beacons. Multicast is never acknowledged, and a new IPv6 address
/// can't be used for a second or two.
const REPEATS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];

/// What a multicast datagram takes at 6 Mbit/s, with its preamble and all headers.
pub fn airtime(payload_bytes: usize) -> Duration {
    Duration::from_micros(100 + (payload_bytes as u64 + 102) * 8 / 6)
}

/// One node's schedule. Each method that needs chance is given a `lot` from 0 to 1.
pub struct Pace {
    due_at: Instant,
    sent_at: Instant,
    /// How many of its first beacons it has sent since it had news.
    sent: usize,
    is_answer_due: bool,
    /// When what has been heard will have been paid for.
    paid_at: Instant,
    /// What one beacon from every node on the link takes.
    pub crowd: Duration,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        let crowd = Duration::ZERO;
        Pace { due_at: now, sent_at: now, sent: 0, is_answer_due: false, paid_at: now, crowd }
    }

    pub fn due_at(&self) -> Instant {
        self.due_at
    }

    /// The usual time between two beacons of one node.
    pub fn interval(&self) -> Duration {
        self.crowd.div_f32(IDLE_SHARE).max(LEAST_INTERVAL)
    }

    /// This node has arrived, or has a new card.
    pub fn on_news(&mut self, now: Instant) {
        (self.due_at, self.sent) = (now, 0);
    }

    /// Whether the beacon that has just been let go is one of its first.
    pub fn is_news(&self) -> bool {
        self.sent <= REPEATS.len() + 1
    }

    /// A beacon has crossed the link, from anyone. A newcomer's `asks` for everyone else's.
    pub fn on_heard(&mut self, now: Instant, airtime: Duration, asks: bool, lot: f32) {
        self.paid_at = (self.paid_at.max(now) + airtime.div_f32(BUSY_SHARE)).min(now + MOST_DEBT);
        if asks && !std::mem::replace(&mut self.is_answer_due, true) {
            let answer_at = (now + self.round().mul_f32(lot)).max(self.sent_at + self.round());
            self.due_at = self.due_at.min(answer_at);
        }
    }

    /// Whether to send a beacon now.
    pub fn take(&mut self, now: Instant, lot: f32) -> bool {
        if now < self.due_at {
            return false;
        }
        if self.sent > 0 && self.paid_at > now + BURST {
            // What is put off is no longer repeated: where so many talk, one more would not be heard.
            (self.due_at, self.is_answer_due) =
                (self.paid_at - BURST + self.round().mul_f32(lot), true);
            self.sent = self.sent.max(REPEATS.len());
            return false;
        }
        let wait = REPEATS.get(self.sent).copied().unwrap_or(self.interval());
        (self.due_at, self.sent_at) = (now + wait.mul_f32(0.75 + lot / 2.0), now);
        (self.sent, self.is_answer_due) = (self.sent.saturating_add(1), false);
        true
    }

    /// How long it takes everyone to answer.
    fn round(&self) -> Duration {
        self.crowd.div_f32(BUSY_SHARE).max(LEAST_ROUND)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const fn s(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    /// Nodes on one link, in virtual time. One beacon in ten is lost to each of them.
    struct Link {
        now: Instant,
        nodes: Vec<(Pace, BTreeSet<usize>)>,
        card_bytes: usize,
        air: Duration,
        chance: u64,
    }

    impl Link {
        fn new(card_bytes: usize) -> Link {
            Link {
                now: Instant::now(),
                nodes: Vec::new(),
                card_bytes,
                air: Duration::ZERO,
                chance: 1,
            }
        }

        fn lot(&mut self) -> f32 {
            self.chance = self.chance.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (self.chance >> 40) as f32 / (1 << 24) as f32
        }

        /// Has nodes arrive at this interval, and returns the share of the air that was used.
        fn arrive(&mut self, count: u32, gap: Duration) -> f32 {
            let shares = (0..count).map(|_| {
                self.nodes.push((Pace::new(self.now), BTreeSet::new()));
                self.run(gap)
            });
            shares.sum::<f32>() / count as f32
        }

        fn run(&mut self, time: Duration) -> f32 {
            let (end, before) = (self.now + time, self.air);
            while let Some(next) = (0..self.nodes.len()).min_by_key(|&it| self.nodes[it].0.due_at)
                && self.nodes[next].0.due_at <= end
            {
                self.now = self.now.max(self.nodes[next].0.due_at);
                let lot = self.lot();
                if self.nodes[next].0.take(self.now, lot) {
                    self.send(next);
                }
            }
            self.now = end;
            (self.air - before).div_duration_f32(time)
        }

        /// A node's first beacons go by IPv4 and by IPv6.
        fn send(&mut self, from: usize) {
            let (each, asks) = (airtime(self.card_bytes), self.nodes[from].0.is_news());
            for _ in 0..=usize::from(asks) {
                self.air += each;
                for to in 0..self.nodes.len() {
                    let (is_heard, lot) = (self.lot() > 0.1 || to == from, self.lot());
                    let (pace, known) = &mut self.nodes[to];
                    if is_heard {
                        known.insert(from);
                        pace.crowd = each * known.len() as u32;
                        pace.on_heard(self.now, each, asks && to != from, lot);
                    }
                }
            }
        }

        fn found_by_the_last(&self) -> usize {
            self.nodes.last().unwrap().1.len()
        }
    }

    #[test]
    fn beacons_take_under_a_hundredth_of_the_air_however_many_are_there_or_keep_coming() {
        for (nodes, card_bytes) in [(200, 150), (200, 600), (600, 150)] {
            let mut link = Link::new(card_bytes);
            let filling = link.arrive(nodes, s(1));
            let (settling, resting) = (link.run(s(60)), link.run(s(900)));
            let trickle = link.arrive(30, s(3));
            println!("{nodes} of {card_bytes} bytes: {filling} {settling} {resting} {trickle}");
            assert!(filling.max(settling).max(trickle) < 0.01 && resting < 0.002);
        }
    }

    #[test]
    fn two_hundred_who_start_within_ten_seconds_take_under_a_hundredth_of_that_minute() {
        let mut link = Link::new(150);
        let share = (link.arrive(200, s(1) / 20) + 5.0 * link.run(s(50))) / 6.0;
        assert!(share < 0.01, "{share}");
    }

    #[test]
    fn a_newcomer_is_heard_at_once_and_soon_hears_the_others() {
        for (others, wait) in [(5, s(2)), (200, s(30))] {
            let mut link = Link::new(150);
            link.arrive(others, s(1));
            link.run(s(600));
            link.arrive(1, s(1) / 100);
            let knows_it =
                link.nodes.iter().filter(|(_, known)| known.contains(&(others as usize)));
            assert!(knows_it.count() * 100 > others as usize * 95);
            link.run(wait);
            assert!(link.found_by_the_last() * 100 > others as usize * 85);
        }
    }

    #[test]
    fn a_flood_of_questions_gets_no_answer_and_is_soon_forgotten() {
        let mut link = Link::new(150);
        link.arrive(5, s(10));
        let mut answers = 0.0;
        for _ in 0..6000 {
            link.nodes
                .iter_mut()
                .for_each(|(pace, _)| pace.on_heard(link.now, airtime(150), true, 0.5));
            answers += link.run(s(1) / 100) / 6000.0;
        }
        assert!(answers < 0.0001 && link.run(MOST_DEBT + s(1)) > 0.0);
    }
}
