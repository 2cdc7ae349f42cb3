//! A group's chat on the simulated mesh: each message goes down a tree of two hops.

use std::ops::Range;

use super::*;

const MESSAGE_BYTES: usize = 300;

pub struct Chat {
    pub mesh: Mesh,
    /// When each message was sent, and how long it took to reach each node.
    messages: Vec<(Instant, Vec<Option<Duration>>)>,
    /// For each token: the message, and those whom its relay was to pass it on to.
    duties: Vec<Option<(usize, Range<usize>)>>,
}

/// How the messages of some period fared.
#[derive(Debug)]
pub struct Outcome {
    pub share_delivered: f64,
    /// Among those delivered.
    pub median: Duration,
    pub p99: Duration,
}

impl Chat {
    /// Everyone has met everyone on a perfect link, which now becomes a fair Wi-Fi mesh.
    pub fn new(count: usize) -> Chat {
        let mut mesh = Mesh::acquainted_at(count, Duration::ZERO);
        (mesh.delay, mesh.jitter, mesh.loss) = (ms(20), ms(10), 0.05);
        mesh.radios.fill(Channel::new(2000, ms(500)));
        Chat { mesh, messages: Vec::new(), duties: Vec::new() }
    }

    /// Has random members talk at this rate, and returns the bytes sent each second.
    pub fn talk(&mut self, time: Duration, per_s: f64) -> usize {
        let (count, before) = (self.mesh.nets.len(), self.mesh.air_bytes);
        for _ in 0..time.as_millis() {
            if self.mesh.rng.random_bool(per_s / 1000.0) {
                let (from, width) = (self.mesh.rng.random_range(0..count), count.isqrt());
                self.messages.push((self.mesh.now, vec![None; count]));
                for start in (0..count).step_by(width) {
                    self.delegate(
                        from,
                        self.messages.len() - 1,
                        start..count.min(start + width),
                        None,
                    );
                }
            }
            self.mesh.run(ms(1));
            std::mem::take(&mut self.mesh.events).into_iter().for_each(|event| self.react(event));
        }
        (self.mesh.air_bytes - before) * 1000 / time.as_millis() as usize
    }

    /// Of the messages sent in this period, among these readers.
    pub fn outcome(&self, period: Range<Instant>) -> Outcome {
        let sent = self.messages.iter().filter(|(at, _)| period.contains(at));
        let owed: Vec<_> = sent.flat_map(|(_, times)| times).collect();
        let mut times: Vec<_> = owed.iter().copied().flatten().collect();
        times.sort();
        let at = |percent: usize| *times[times.len() * percent / 100];
        Outcome {
            share_delivered: times.len() as f64 / owed.len() as f64,
            median: at(50),
            p99: at(99),
        }
    }

    fn delegate(&mut self, from: usize, message: usize, range: Range<usize>, not: Option<usize>) {
        let rank = |&to: &usize| {
            (Some(to) == not, to != from && self.mesh.reach(from, to) > Reach::Up, (to ^ from) % 8)
        };
        let relay = range.clone().min_by_key(rank).expect("no range is empty");
        self.duties.push(not.is_none().then(|| (message, range.clone())));
        self.copy(from, relay, message, range, Some(self.duties.len() as u32 - 1));
    }

    fn copy(
        &mut self,
        from: usize,
        to: usize,
        message: usize,
        duty: Range<usize>,
        token: Option<u32>,
    ) {
        let mut frame = crate::codec::encode(&(message, duty));
        frame.resize(MESSAGE_BYTES, 0);
        if from == to {
            return self.react((self.mesh.now, to, Event::Frame(self.mesh.ids[to], frame)));
        }
        self.mesh.send_with(
            from,
            to,
            Outgoing { is_vital: token.is_some(), token, ..outgoing(frame) },
        );
    }

    fn react(&mut self, (at, node, event): (Instant, usize, Event<u32>)) {
        match event {
            Event::Frame(_, frame) => {
                let Ok((message, duty)) = postcard::from_bytes::<(usize, Range<usize>)>(&frame)
                else {
                    return;
                };
                let (sent_at, times) = &mut self.messages[message];
                times[node].get_or_insert(at - *sent_at);
                duty.filter(|&to| to != node)
                    .for_each(|to| self.copy(node, to, message, 0..0, None));
            }
            Event::Late(peer, token) | Event::Undelivered(peer, token) => {
                if let Some((message, range)) = self.duties[token as usize].take() {
                    let relay = self.mesh.ids.iter().position(|&id| id == peer);
                    self.delegate(node, message, range, relay);
                }
            }
            _ => {}
        }
    }
}
