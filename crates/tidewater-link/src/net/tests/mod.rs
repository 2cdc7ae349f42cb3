//! Many nodes' network layers on a simulated mesh, in virtual time.

mod chat;
mod congestion;
mod edge;
mod jams;
mod links;
mod paths;
mod slack;
mod stalls;
mod streams;
mod subnets;

use std::collections::BTreeMap;

use rand::RngExt;

use super::*;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn s(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Carries one datagram at a time, and drops what would wait too long.
#[derive(Clone)]
struct Channel {
    kbit_s: u64,
    queue: Duration,
    free_at: Instant,
}

impl Channel {
    fn new(kbit_s: u64, queue: Duration) -> Channel {
        Channel { kbit_s, queue, free_at: Instant(0) }
    }

    fn carry(&mut self, now: Instant, bytes: usize) -> Option<Instant> {
        (self.free_at - now <= self.queue).then_some(())?;
        let time = Duration::from_micros((bytes as u64 + 28) * 8000 / self.kbit_s);
        self.free_at = self.free_at.max(now) + time;
        Some(self.free_at)
    }
}

enum Step {
    Wake(usize),
    /// A datagram has left its sender's radio.
    Cross(usize, usize, Vec<u8>),
    Arrive(usize, usize, Vec<u8>, Duration),
}

/// Says of a sender, a receiver and a datagram whether a rule applies.
type Rule = Box<dyn Fn(usize, usize, &[u8]) -> bool>;

struct Mesh {
    now: Instant,
    nets: Vec<Net<u32>>,
    ids: Vec<PersonId>,
    addresses: Vec<SocketAddr>,
    rng: Entropy,
    delay: Duration,
    jitter: Duration,
    loss: f64,
    /// What datagrams arrive with, if the system says.
    ttl: Option<u8>,
    drops: Rule,
    /// For each node, the period at which it wakes for its datagrams, and whether they wait in its socket.
    naps: Vec<(Duration, bool)>,
    /// Until when each has no processor. What it has made and not yet sent waits too, which no stamp shows.
    stalls: Vec<Instant>,
    /// The chance that such a stall begins just before a send.
    preemption: f64,
    radios: Vec<Channel>,
    /// A channel, and which datagrams have to share it.
    shared: Option<(Channel, Rule)>,
    steps: BTreeMap<(Instant, u64), Step>,
    step_count: u64,
    wakes: Vec<Option<Instant>>,
    /// What each node was told, and when.
    events: Vec<(Instant, usize, Event<u32>)>,
    air_bytes: usize,
    dropped: usize,
}

fn identity(node: usize) -> Identity {
    Identity::from_secret(&crate::codec::hash("test", &node))
}

impl Mesh {
    /// Nodes that have just started, know each other's addresses, and are 10 ms apart.
    fn new(count: usize) -> Mesh {
        let mut mesh = Mesh {
            now: Instant(0),
            nets: Vec::new(),
            ids: (0..count).map(|node| identity(node).id()).collect(),
            addresses: (0..count).map(|node| ([10, 0, 0, 1], node as u16).into()).collect(),
            rng: Entropy::new([7.0 as u8; 32]),
            delay: ms(10),
            jitter: ms(0),
            loss: 0.0,
            ttl: None,
            drops: Box::new(|_, _, _| false),
            naps: vec![Default::default(); count],
            preemption: 0.0,
            stalls: vec![Instant(0); count],
            radios: vec![Channel::new(100_000, ms(500)); count],
            shared: None,
            steps: BTreeMap::new(),
            step_count: 0,
            wakes: vec![None; count],
            events: Vec::new(),
            air_bytes: 0,
            dropped: 0,
        };
        for node in 0..count {
            mesh.nets.push(Net::new(identity(node), mesh.rng.clone()));
            mesh.introduce(node);
        }
        mesh
    }

    /// The same, once every pair has talked.
    fn acquainted(count: usize) -> Mesh {
        Mesh::acquainted_at(count, ms(10))
    }

    fn acquainted_at(count: usize, delay: Duration) -> Mesh {
        let mut mesh = Mesh { delay, ..Mesh::new(count) };
        mesh.acquaint();
        mesh
    }

    fn acquaint(&mut self) {
        let count = self.nets.len();
        for from in 0..count {
            (0..count)
                .filter(|&to| to != from)
                .for_each(|to| self.send(from, to, Class::Live, vec![0]));
            self.run(ms(200));
        }
        self.run(s(20));
        (self.events, self.air_bytes) = Default::default();
    }

    fn introduce(&mut self, node: usize) {
        self.nets[node].set_crowd(self.ids.len());
        for other in (0..self.ids.len()).filter(|&other| other != node) {
            self.nets[node].locate(self.now, self.ids[other], &[self.addresses[other]]);
        }
    }

    /// It comes back knowing nobody.
    fn wipe(&mut self, node: usize) {
        self.nets[node] = Net::new(identity(node), self.rng.clone());
    }

    fn cut(&mut self, is_cut: impl Fn(usize, usize) -> bool + 'static) {
        self.drops = Box::new(move |from, to, _| is_cut(from, to));
    }

    fn heal(&mut self) {
        self.cut(|_, _| false);
    }

    fn send(&mut self, from: usize, to: usize, class: Class, frame: Vec<u8>) {
        self.send_with(from, to, Outgoing { class, ..outgoing(frame) });
    }

    fn send_with(&mut self, from: usize, to: usize, outgoing: Outgoing<u32>) {
        self.nets[from].send(self.now, self.ids[to], outgoing);
        self.wake(from, self.now);
    }

    fn seek(&mut self, from: usize, to: usize) {
        self.nets[from].seek(self.now, self.ids[to], true);
        self.wake(from, self.now);
    }

    fn reach(&self, from: usize, to: usize) -> Reach {
        self.nets[from].reach(self.ids[to])
    }

    fn frames(&self, node: usize) -> Vec<Vec<u8>> {
        let frames = self.events.iter().filter_map(|event| match event {
            (_, at, Event::Frame(_, frame)) if *at == node => Some(frame.clone()),
            _ => None,
        });
        frames.collect()
    }

    fn count(&self, is_meant: impl Fn(&Event<u32>) -> bool) -> usize {
        self.events.iter().filter(|(_, _, event)| is_meant(event)).count()
    }

    fn plan(&mut self, at: Instant, step: Step) {
        self.step_count += 1;
        self.steps.insert((at, self.step_count), step);
    }

    fn wake(&mut self, node: usize, at: Instant) {
        if self.wakes[node].is_none_or(|planned| at < planned) {
            self.wakes[node] = Some(at);
            self.plan(at, Step::Wake(node));
        }
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(next) = self.steps.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), step) = next.remove_entry();
            self.now = at;
            match step {
                Step::Wake(node) if self.wakes[node] == Some(at) && at < self.stalls[node] => {
                    self.wakes[node] = None;
                    self.wake(node, self.stalls[node]);
                }
                Step::Cross(from, ..) if at < self.stalls[from] => {
                    self.plan(self.stalls[from], step)
                }
                Step::Arrive(from, to, bytes, waited) if at < self.stalls[to] => {
                    let until = self.stalls[to];
                    self.plan(until, Step::Arrive(from, to, bytes, waited + (until - at)));
                }
                Step::Wake(node) if self.wakes[node] == Some(at) => self.poll(node),
                Step::Wake(_) => {}
                Step::Cross(from, to, bytes) => self.cross(from, to, bytes),
                Step::Arrive(from, to, bytes, waited) => {
                    let arrival =
                        crate::Arrival { waited, ttl: self.ttl, ..self.addresses[from].into() };
                    self.nets[to].receive_as(at, arrival, &bytes);
                    self.wake(to, at);
                }
            }
        }
        self.now = end;
        if time >= ms(100) {
            self.nets.iter().for_each(|net| net.table.audit());
        }
    }

    fn poll(&mut self, node: usize) {
        let now = self.now;
        self.wakes[node] = None;
        self.nets[node].tick(now);
        while let Some(Transmit { to, bytes }) = self.nets[node].poll_transmit(now) {
            assert!(bytes.len() <= MAX_DATAGRAM_BYTES);
            self.air_bytes += bytes.len() + 28;
            let to = self.addresses.iter().position(|&address| address == to);
            if let Some((to, at)) = to.zip(self.radios[node].carry(now, bytes.len())) {
                self.plan(at, Step::Cross(node, to, bytes));
            }
            if self.preemption > 0.0 && self.rng.random_bool(self.preemption) {
                self.stalls[node] = now + ms(self.rng.random_range(1..10));
                break;
            }
        }
        while let Some(event) = self.nets[node].poll_event() {
            self.events.push((now, node, event));
        }
        if let Some(at) = self.nets[node].deadline() {
            self.wake(node, at.max(now + Duration::from_micros(100)));
        }
    }

    fn cross(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        if (self.drops)(from, to, &bytes) {
            self.dropped += 1;
            return;
        }
        let left_at = match &mut self.shared {
            Some((channel, applies)) if applies(from, to, &bytes) => {
                channel.carry(self.now, bytes.len())
            }
            _ => Some(self.now),
        };
        if let Some(at) = left_at.filter(|_| !self.rng.random_bool(self.loss)) {
            let at = at + self.delay + self.jitter.mul_f64(self.rng.random());
            let (period, is_stamped) = self.naps[to];
            let woken_at = Instant(at.0.next_multiple_of((period.as_micros() as u64).max(1)));
            let waited = (woken_at - at) * is_stamped.into();
            self.plan(woken_at, Step::Arrive(from, to, bytes, waited));
        }
    }
}

fn outgoing(frame: Vec<u8>) -> Outgoing<u32> {
    Outgoing {
        class: Class::Live,
        bytes: frame.into(),
        subject: None,
        is_vital: false,
        is_digest: false,
        token: Some(0),
    }
}
