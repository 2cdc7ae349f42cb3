//! One run on many machines.
//!
//! Each machine connects to the first, which passes the directors' [`News`] round, keeps the time,
//! and in the end collects the histories. Datagrams go straight from relay to relay, over UDP on
//! the same addresses. Nothing is authenticated: use a network of your own.

mod line;
mod timekeeper;

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs, UdpSocket},
    path::{Path, PathBuf},
    sync::{Arc, mpsc::Sender},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use line::{Ear, Frame, Mouth};
use parking_lot::Mutex;
use timekeeper::Timekeeper;

use super::{Clock, Heard, relay::Trunk};
use crate::{
    NodeIndex,
    director::{News, Share},
    scenario::{NodeSet, Scenario},
    time::Micros,
};

/// All machines must be started within this time.
const GATHERING: Duration = Duration::from_secs(300);
const KNOCK_EVERY: Duration = Duration::from_millis(100);
const FIRST_PINGS: usize = 32;
const PING_EVERY: Duration = Duration::from_millis(250);

/// One machine's place among those of a run, from the command line.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// Every machine's `host:port`, the same list on all.
    pub addresses: Vec<String>,
    /// This machine's position in it.
    pub machine: usize,
    /// The nodes that this machine runs. By default, an even and unbroken part.
    pub nodes: Option<NodeSet>,
    /// The loopback port of the nodes' public addresses, the same on all.
    pub relay_port: u16,
}

/// This machine's connections to the others.
pub(super) struct Machines {
    machine: usize,
    addresses: Vec<SocketAddr>,
    shares: Vec<NodeSet>,
    clock: Clock,
    timekeeper: Mutex<Timekeeper>,
    /// To all others on the first machine, and to the first on the others.
    mouths: Vec<(usize, Mouth)>,
    out: PathBuf,
}

/// What the machines have once all have come.
struct Gathered {
    shares: Vec<NodeSet>,
    lines: Vec<(usize, Ear, Mouth)>,
}

impl Machines {
    /// Waits for all machines. From then on, what they say goes to `heard`.
    pub fn gather(
        cluster: &Cluster,
        scenario: &Scenario,
        out: &Path,
        heard: &Sender<Heard>,
    ) -> Result<Arc<Machines>> {
        let addresses = cluster.addresses.iter().map(|a| resolve(a)).collect::<Result<Vec<_>>>()?;
        let (machine, count) = (cluster.machine, addresses.len());
        ensure!(machine < count, "--machine must be below {count}, the number of --machines");
        let edge = |machine: usize| (scenario.nodes as usize * machine / count) as NodeIndex;
        let nodes =
            cluster.nodes.clone().unwrap_or_else(|| (edge(machine)..edge(machine + 1)).into());
        let run = blake3::hash(format!("{scenario:?} {count} {}", cluster.relay_port).as_bytes());
        let Gathered { shares, mut lines } = match machine {
            0 => host(addresses[0].port(), count, run.to_string(), nodes)?,
            _ => visit(addresses[0], Frame::Hello { machine, run: run.to_string(), nodes })?,
        };
        let all: NodeSet = shares.iter().flat_map(NodeSet::iter).collect();
        let once = shares.iter().map(NodeSet::len).sum::<usize>() == all.len();
        ensure!(
            once && all == scenario.all_nodes(),
            "each node must be in exactly one machine's --nodes"
        );

        let clock = Clock::start();
        let timekeeper = Mutex::new(Timekeeper::new(clock.clone()));
        let mouths = lines.iter().map(|(peer, _, mouth)| (*peer, mouth.clone())).collect();
        let out = out.to_owned();
        let machines =
            Arc::new(Machines { machine, addresses, shares, clock, timekeeper, mouths, out });
        if machine != 0 {
            machines.keep_time(&mut lines[0].1, heard)?;
        }
        for (peer, mut ear, _) in lines {
            let (machines, heard) = (machines.clone(), heard.clone());
            thread::spawn(move || {
                let last = machines.listen(peer, &mut ear, &heard).unwrap_or_else(|error| {
                    Heard::GiveUp(format!("lost machine {peer}: {error:#}"))
                });
                heard.send(last).ok();
            });
        }
        Ok(machines)
    }

    pub fn share(&self) -> Share {
        Share {
            nodes: self.shares[self.machine].clone(),
            machine: self.machine,
            machines: self.shares.len(),
            clock_error: self.clock_error(),
        }
    }

    pub fn clock(&self) -> Clock {
        self.clock.clone()
    }

    /// The most that this machine's clock can have been off the first machine's.
    pub fn clock_error(&self) -> Micros {
        self.timekeeper.lock().worst_error()
    }

    pub fn trunk(&self) -> Result<Trunk> {
        let port = self.addresses[self.machine].port();
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))
            .with_context(|| format!("can't use UDP port {port}"))?;
        let mut machine_of = vec![self.addresses[0]; self.shares.iter().map(NodeSet::len).sum()];
        for (share, address) in self.shares.iter().zip(&self.addresses) {
            share.iter().for_each(|node| machine_of[node as usize] = *address);
        }
        Ok(Trunk { socket, machine_of })
    }

    pub fn tell(&self, news: &News) {
        self.pass_on(self.machine, news);
    }

    /// How many [`Heard::HandedIn`] end this machine's part.
    pub fn peers(&self) -> usize {
        self.mouths.len()
    }

    /// Where a machine's part of the history is kept.
    pub fn part(&self, machine: usize) -> PathBuf {
        self.out.join(format!("history-{machine}.jsonl"))
    }

    /// Sends this machine's part to the first, unless this is the first.
    pub fn hand_in(&self) -> Result<()> {
        let first = self.mouths.iter().find(|(peer, _)| *peer == 0);
        Ok(first.map_or(Ok(()), |(_, mouth)| mouth.send_history(&self.part(self.machine)))?)
    }

    fn pass_on(&self, source: usize, news: &News) {
        for (_, mouth) in self.mouths.iter().filter(|(peer, _)| *peer != source) {
            mouth.say(Frame::News(news.clone()));
        }
    }

    /// Sets the clock before anything is timed by it, and goes on asking in the background.
    fn keep_time(&self, ear: &mut Ear, heard: &Sender<Heard>) -> Result<()> {
        let (clock, mouth) = (self.clock(), self.mouths[0].1.clone());
        let ping = move || mouth.say(Frame::Ping { asked_at: clock.uncorrected() });
        for _ in 0..FIRST_PINGS {
            ping();
            loop {
                let frame = ear.hear().context("lost machine 0")?;
                let is_answer = matches!(frame, Frame::Pong { .. });
                self.take(0, frame, heard)?;
                if is_answer {
                    break;
                }
            }
        }
        self.timekeeper.lock().settle();
        thread::spawn(move || {
            while ping() {
                thread::sleep(PING_EVERY);
            }
        });
        Ok(())
    }

    /// Returns once a history has changed hands.
    fn listen(&self, peer: usize, ear: &mut Ear, heard: &Sender<Heard>) -> Result<Heard> {
        loop {
            match ear.hear()? {
                Frame::History { bytes } => {
                    ear.save_history(bytes, &self.part(peer))?;
                    self.answer(peer, Frame::Thanks);
                    // The peer hangs up once it has heard that, and until then we must not.
                    while ear.hear().is_ok() {}
                    return Ok(Heard::HandedIn);
                }
                Frame::Thanks => return Ok(Heard::HandedIn),
                frame => self.take(peer, frame, heard)?,
            }
        }
    }

    fn take(&self, peer: usize, frame: Frame, heard: &Sender<Heard>) -> Result<()> {
        match frame {
            Frame::Ping { asked_at } => {
                self.answer(peer, Frame::Pong { asked_at, time: self.clock.now() })
            }
            Frame::Pong { asked_at, time } => {
                self.timekeeper.lock().take(asked_at, time, self.clock.uncorrected());
            }
            Frame::News(news) => {
                self.pass_on(peer, &news);
                heard.send(Heard::News(news)).ok();
            }
            other => bail!("it said {other:?} out of turn"),
        }
        Ok(())
    }

    fn answer(&self, peer: usize, frame: Frame) {
        self.mouths.iter().find(|(to, _)| *to == peer).map(|(_, mouth)| mouth.say(frame));
    }
}

/// The first machine waits for all others.
fn host(port: u16, count: usize, our_run: String, nodes: NodeSet) -> Result<Gathered> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))
        .with_context(|| format!("can't use TCP port {port}"))?;
    listener.set_nonblocking(true)?;
    let (mut shares, mut lines) = (vec![nodes; count], Vec::<(usize, Ear, Mouth)>::new());
    for missing in (1..count).rev() {
        let (stream, from) = knock(|| listener.accept())
            .with_context(|| format!("{missing} of the machines have not come"))?;
        let (mut ear, mouth) = line::open(stream)?;
        let Frame::Hello { machine, run, nodes } = ear.hear()? else {
            bail!("{from} is not a drill")
        };
        ensure!(run == our_run, "machine {machine} has another scenario, seed or list of machines");
        let is_new =
            (1..count).contains(&machine) && lines.iter().all(|(peer, ..)| *peer != machine);
        ensure!(is_new, "two machines were given --machine {machine}");
        shares[machine] = nodes;
        lines.push((machine, ear, mouth));
    }
    for (_, _, mouth) in &lines {
        mouth.say(Frame::Begin(shares.clone()));
    }
    Ok(Gathered { shares, lines })
}

/// Any other machine comes to the first.
fn visit(first: SocketAddr, hello: Frame) -> Result<Gathered> {
    let stream =
        knock(|| TcpStream::connect(first)).with_context(|| format!("can't reach {first}"))?;
    let (mut ear, mouth) = line::open(stream)?;
    mouth.say(hello);
    match ear.hear().context("machine 0 gave up; its output says why")? {
        Frame::Begin(shares) => Ok(Gathered { shares, lines: vec![(0, ear, mouth)] }),
        _ => bail!("{first} is not a drill"),
    }
}

/// Tries until it works or the time for gathering is over.
fn knock<T>(mut attempt: impl FnMut() -> std::io::Result<T>) -> std::io::Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < GATHERING => thread::sleep(KNOCK_EVERY),
            result => return result,
        }
    }
}

fn resolve(address: &str) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
    found.with_context(|| format!("`{address}` is not the host:port of a machine with IPv4"))
}
