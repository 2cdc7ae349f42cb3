//! When a node sends its beacon.
//!
//! Multicast goes at a radio's slowest rate, so all nodes on a link share one budget of airtime, as
//! in RTCP (RFC 3550, 6.2). The more there are, the more seldom each speaks. A beacon
//! that is early, to answer a newcomer or to repeat news, also waits until the link is quiet.

use std::time::{Duration, Instant};

/// The share of the air that beacons take while nodes keep arriving, and when none does.
const BUSY_SHARE: f32 = 0.006;
const IDLE_SHARE: f32 = 0.001;
/// How fast what has been heard is forgotten. It must be, or those who have been there longest would
/// always think the link busier than the rest do, and never get a turn.
const MEMORY: Duration = Duration::from_secs(2);
/// The least time over which answers to a newcomer are spread, and between two idle beacons.
const LEAST_ROUND: Duration = Duration::from_millis(500);
const LEAST_INTERVAL: Duration = Duration::from_secs(5);
/// Someone has gone once this many of their beacons have been missed.
const MISSES: f32 = 3.5;
/// The waits between a node's first beacons. Multicast is never acknowledged, and a new IPv6 address
/// can't be used for a second or two.
const REPEATS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];

/// What a multicast datagram takes at 6 Mbit/s, with its preamble and all headers.
pub fn airtime(payload_bytes: usize) -> Duration {
    Duration::from_micros(100 + (payload_bytes as u64 + 102) * 8 / 6)
}

/// The usual time between two beacons of one node, where one from each takes `crowd`.
fn interval(crowd: Duration) -> Duration {
    crowd.div_f32(IDLE_SHARE).max(LEAST_INTERVAL)
}

/// How long someone in such a crowd may be silent before they are taken to have gone.
pub fn life(crowd: Duration) -> Duration {
    interval(crowd).mul_f32(MISSES)
}

/// Whether someone is still there, who has been silent this long and `asked` to be listed that long.
///
/// Their own word is not enough. If the crowd has grown since, they are waiting their turn; and to
/// drop them would make it seem smaller, so that everyone would talk more and wait longer still.
pub fn is_present(silence: Duration, asked: Duration, crowd: Duration) -> bool {
    silence < asked.max(life(crowd))
}

/// One node's schedule. Each method that needs chance is given a `lot` from 0 to 1.
pub struct Pace {
    sent_at: Instant,
    /// The part of the usual interval after which the next beacon goes at the latest.
    spread: f32,
    early_at: Option<Instant>,
    /// How many beacons it has sent since it had news.
    sent: usize,
    /// The share of the air that beacons have lately taken, and when that was.
    load: (f32, Instant),
    /// What one beacon from every other node on the link takes.
    pub crowd: Duration,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        let (early_at, crowd) = (Some(now), Duration::ZERO);
        Pace { sent_at: now, spread: 1.0, early_at, sent: 0, load: (0.0, now), crowd }
    }

    pub fn due_at(&self) -> Instant {
        self.early_at.map_or(self.latest(), |early| early.min(self.latest()))
    }

    /// This node has a new card.
    pub fn on_news(&mut self, now: Instant) {
        (self.early_at, self.sent) = (Some(now), 0);
    }

    /// Whether the beacon that has just been let go is one of its first.
    pub fn is_news(&self) -> bool {
        self.sent <= REPEATS.len() + 1
    }

    /// A beacon has crossed the link, from anyone. A newcomer's `asks` for everyone else's.
    pub fn on_heard(&mut self, now: Instant, airtime: Duration, asks: bool, lot: f32) {
        self.load = (self.load_at(now) + airtime.div_duration_f32(MEMORY), now);
        let answer_at = (now + self.round().mul_f32(lot)).max(self.sent_at + self.round());
        self.early_at = self.early_at.or(asks.then_some(answer_at));
    }

    /// Whether to send a beacon now.
    pub fn take(&mut self, now: Instant, lot: f32) -> bool {
        if now < self.due_at() {
            return false;
        }
        if self.sent > 0 && now < self.latest() && self.load_at(now) > BUSY_SHARE {
            // News is no longer repeated: where so many talk, it would only set them all off again.
            self.early_at = Some(now + LEAST_ROUND + self.round().mul_f32(lot));
            self.sent = self.sent.max(REPEATS.len() + 1);
            return false;
        }
        (self.sent_at, self.spread) = (now, 0.75 + lot / 2.0);
        self.early_at = REPEATS.get(self.sent).map(|wait| now + wait.mul_f32(self.spread));
        self.sent = self.sent.saturating_add(1);
        true
    }

    /// This moves on as more of the crowd is heard.
    fn latest(&self) -> Instant {
        self.sent_at + interval(self.crowd).mul_f32(self.spread)
    }

    fn load_at(&self, now: Instant) -> f32 {
        let (load, at) = self.load;
        load * (-(now - at).div_duration_f32(MEMORY)).exp()
    }

    /// How long it takes everyone to answer.
    fn round(&self) -> Duration {
        self.crowd.div_f32(BUSY_SHARE).max(LEAST_ROUND)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const fn s(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    /// When each was last heard, and for how long it asked to be listed.
    type Listed = BTreeMap<usize, (Instant, Duration)>;

    /// Nodes on one link, in virtual time. One beacon in ten is lost to each of them.
    struct Link {
        now: Instant,
        nodes: Vec<(Pace, Listed)>,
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
                self.nodes.push((Pace::new(self.now), BTreeMap::new()));
                self.run(gap)
            });
            shares.sum::<f32>() / count as f32
        }

        fn run(&mut self, time: Duration) -> f32 {
            let (end, before) = (self.now + time, self.air);
            while let Some(next) = (0..self.nodes.len()).min_by_key(|&it| self.nodes[it].0.due_at())
                && self.nodes[next].0.due_at() <= end
            {
                self.now = self.now.max(self.nodes[next].0.due_at());
                let (now, lot) = (self.now, self.lot());
                let (pace, known) = &mut self.nodes[next];
                known.retain(|_, (at, asked)| is_present(now - *at, *asked, pace.crowd));
                if pace.take(now, lot) {
                    self.send(next);
                }
            }
            self.now = end;
            (self.air - before).div_duration_f32(time)
        }

        /// A node's first beacons go by IPv4 and by IPv6.
        fn send(&mut self, from: usize) {
            let (each, asks) = (airtime(self.card_bytes), self.nodes[from].0.is_news());
            let (now, asked) = (self.now, life(self.nodes[from].0.crowd));
            for _ in 0..=usize::from(asks) {
                self.air += each;
                for to in 0..self.nodes.len() {
                    let (is_heard, lot) = (self.lot() > 0.1 || to == from, self.lot());
                    let (pace, known) = &mut self.nodes[to];
                    if is_heard {
                        known.insert(from, (now, asked));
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
    fn two_hundred_who_start_together_find_each_other_on_under_a_hundredth_of_that_minute() {
        let mut link = Link::new(150);
        let share = (link.arrive(200, s(1) / 20) + 5.0 * link.run(s(50))) / 6.0;
        assert!(share < 0.01, "{share}");
        let least = link.nodes.iter().map(|(_, known)| known.len()).min().unwrap();
        assert!(least > 170, "one lists only {least}");
    }

    #[test]
    fn a_newcomer_is_heard_at_once_and_soon_hears_the_others() {
        for (others, wait) in [(5, s(2)), (200, s(30))] {
            let mut link = Link::new(150);
            link.arrive(others, s(1));
            link.run(s(600));
            link.arrive(1, s(1) / 100);
            let knows_it =
                link.nodes.iter().filter(|(_, known)| known.contains_key(&(others as usize)));
            assert!(knows_it.count() * 100 > others as usize * 95);
            link.run(wait);
            assert!(link.found_by_the_last() * 100 > others as usize * 85);
        }
    }

    #[test]
    fn a_flood_of_questions_draws_no_answers_and_silences_nobody() {
        let mut link = Link::new(150);
        link.arrive(5, s(10));
        let (usual, mut flooded) = (link.run(s(60)), 0.0);
        for _ in 0..6000 {
            let now = link.now;
            link.nodes.iter_mut().for_each(|(pace, _)| pace.on_heard(now, airtime(150), true, 0.5));
            flooded += link.run(s(1) / 100) / 6000.0;
        }
        assert!((0.8..1.2).contains(&(flooded / usual)), "{flooded} against {usual}");
    }
}
