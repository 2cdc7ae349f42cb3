//! One run on many machines.
//!
//! Each machine connects to the first, which passes the directors' [`News`] round, keeps the time,
//! and in the end collects the histories. Datagrams go straight from relay to relay, over UDP on
//! the same addresses. Nothing is authenticated: use a network of your own.

mod gather;
mod line;
#[cfg(test)]
mod tests;
mod timekeeper;
mod transcript;

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    path::{Path, PathBuf},
    sync::{Arc, mpsc::Sender},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use gather::{Door, Gathered, Line};
use line::{Frame, Hello, Mouth};
use parking_lot::Mutex;
use timekeeper::Timekeeper;
use transcript::Transcript;

use super::{Clock, Heard, relay::Trunk};
use crate::{
    NodeIndex,
    director::{Log, News, Share},
    scenario::{NodeSet, Scenario},
    time::Micros,
};

const FIRST_PINGS: usize = 32;
const PING_EVERY: Duration = Duration::from_millis(250);
/// A machine that may vanish has done so once it has missed this much of its pings.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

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
    /// Whether a machine other than the first may lose its power during the load, and be started
    /// again. Otherwise the loss of a machine ends the run.
    pub power_cuts: bool,
    /// Whether this machine may be destroyed during the load. The first may not.
    pub may_vanish: bool,
}

/// This machine's connections to the others.
pub(super) struct Machines {
    machine: usize,
    addresses: Vec<SocketAddr>,
    shares: Vec<NodeSet>,
    clock: Clock,
    timekeeper: Mutex<Timekeeper>,
    talk: Mutex<Talk>,
    out: PathBuf,
    heard: Sender<Heard>,
}

struct Talk {
    /// To all others on the first machine, and to the first on the others.
    mouths: BTreeMap<usize, Mouth>,
    /// All that has been said, for a machine that comes back.
    news: Vec<News>,
}

impl Machines {
    /// Waits for all machines. From then on, what they say goes to `heard`.
    ///
    /// If the run is under way, also returns all the news so far.
    pub fn gather(
        cluster: &Cluster,
        scenario: &Scenario,
        out: &Path,
        heard: &Sender<Heard>,
    ) -> Result<(Arc<Machines>, Vec<News>)> {
        let addresses = cluster.addresses.iter().map(|a| resolve(a)).collect::<Result<Vec<_>>>()?;
        let (machine, count) = (cluster.machine, addresses.len());
        ensure!(machine < count, "--machine must be below {count}, the number of --machines");
        ensure!(machine != 0 || !cluster.may_vanish, "machine 0 may not vanish");
        let edge = |machine: usize| (scenario.nodes as usize * machine / count) as NodeIndex;
        let even_part = (edge(machine)..edge(machine + 1)).into();
        let run = format!("{scenario:?} {count} {} {}", cluster.relay_port, cluster.power_cuts);
        let run = blake3::hash(run.as_bytes()).to_string();
        let hello = Hello { machine, run, nodes: cluster.nodes.clone().unwrap_or(even_part) };
        let Gathered { shares, mut lines, door, news } = match machine {
            0 => gather::host(addresses[0].port(), count, hello)?,
            _ => gather::visit(addresses[0], hello)?,
        };
        let all: NodeSet = shares.iter().flat_map(NodeSet::iter).collect();
        let once = shares.iter().map(NodeSet::len).sum::<usize>() == all.len();
        ensure!(once && all == scenario.all_nodes(), "each node must be in one machine's --nodes");

        let clock = Clock::start();
        let mouths = lines.iter().map(|line| (line.peer, line.mouth.clone())).collect();
        let machines = Arc::new(Machines {
            machine,
            addresses,
            shares,
            timekeeper: Mutex::new(Timekeeper::new(clock.clone())),
            clock,
            talk: Mutex::new(Talk { mouths, news: Vec::new() }),
            out: out.to_owned(),
            heard: heard.clone(),
        });
        if machine != 0 {
            machines.keep_time(&mut lines[0])?;
        }
        let door = door.filter(|_| cluster.power_cuts);
        lines.into_iter().for_each(|line| machines.spawn_listener(line, door.is_some()));
        if let Some(door) = door {
            let machines = machines.clone();
            thread::spawn(move || machines.keep_door(&door));
        }
        Ok((machines, news))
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
        self.talk.lock().mouths.len()
    }

    /// Where a machine's part of the history is kept.
    pub fn part(&self, machine: usize) -> PathBuf {
        self.out.join(format!("history-{machine}.jsonl"))
    }

    /// Has each record sent to the first machine as it is written.
    pub fn copy_to_first(&self, log: Log) -> Log {
        let first = self.talk.lock().mouths[&0].clone();
        log.copied_to(move |record| _ = first.say(Frame::Record(record.clone())))
    }

    /// Sends this machine's part to the first, unless this is the first.
    pub fn hand_in(&self) -> Result<()> {
        let first = self.talk.lock().mouths.get(&0).cloned();
        Ok(first.map_or(Ok(()), |mouth| mouth.send_history(&self.part(self.machine)))?)
    }

    fn pass_on(&self, source: usize, news: &News) {
        let mut talk = self.talk.lock();
        for (_, mouth) in talk.mouths.iter().filter(|(peer, _)| **peer != source) {
            mouth.say(Frame::News(news.clone()));
        }
        if self.machine == 0 {
            talk.news.push(news.clone());
        }
    }

    /// Sets the clock before anything is timed by it, and goes on asking in the background.
    fn keep_time(&self, line: &mut Line) -> Result<()> {
        let (clock, mouth) = (self.clock(), line.mouth.clone());
        let ping = move || mouth.say(Frame::Ping { asked_at: clock.uncorrected() });
        for _ in 0..FIRST_PINGS {
            ping();
            loop {
                let frame = line.ear.hear().context("lost machine 0")?;
                let is_answer = matches!(frame, Frame::Pong { .. });
                self.take(line, frame)?;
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

    /// Lets machines back in after their power cuts. Whatever else knocks is turned away.
    fn keep_door(self: Arc<Self>, door: &Door) {
        loop {
            let Ok(Some((line, _))) = door.admit() else { continue };
            let mut talk = self.talk.lock();
            line.mouth.say(Frame::Begin { shares: self.shares.clone(), news: talk.news.clone() });
            talk.mouths.insert(line.peer, line.mouth.clone());
            self.spawn_listener(line, true);
        }
    }

    fn spawn_listener(self: &Arc<Self>, mut line: Line, may_come_back: bool) {
        let machines = self.clone();
        thread::spawn(move || {
            let mut transcript = None;
            let ended = match (machines.listen(&mut line, &mut transcript), transcript) {
                (Err(error), Some(transcript)) => {
                    line.ear.hang_up();
                    let nodes = &machines.shares[line.peer];
                    transcript.end_in_destruction(line.peer, nodes).context(error)
                }
                (Err(_), None) if may_come_back => return,
                (ended, _) => ended,
            };
            let last = match ended {
                Ok(()) => Heard::HandedIn,
                Err(error) => Heard::GiveUp(format!("lost machine {}: {error:#}", line.peer)),
            };
            machines.heard.send(last).ok();
        });
    }

    /// Returns once a history has changed hands.
    fn listen(&self, line: &mut Line, transcript: &mut Option<Transcript>) -> Result<()> {
        loop {
            match line.ear.hear()? {
                Frame::Record(record) => match transcript {
                    Some(transcript) => transcript.write(&record)?,
                    None => {
                        line.ear.wait_at_most(LONGEST_SILENCE)?;
                        transcript
                            .insert(Transcript::create(self.part(line.peer))?)
                            .write(&record)?;
                    }
                },
                Frame::History { bytes } => {
                    *transcript = None;
                    line.ear.save_history(bytes, &self.part(line.peer))?;
                    line.mouth.say(Frame::Thanks);
                    // The peer hangs up once it has heard that, and until then we must not.
                    while line.ear.hear().is_ok() {}
                    return Ok(());
                }
                Frame::Thanks => {
                    line.ear.hang_up();
                    return Ok(());
                }
                frame => self.take(line, frame)?,
            }
        }
    }

    fn take(&self, line: &Line, frame: Frame) -> Result<()> {
        match frame {
            Frame::Ping { asked_at } => {
                line.mouth.say(Frame::Pong { asked_at, time: self.clock.now() });
            }
            Frame::Pong { asked_at, time } => {
                self.timekeeper.lock().take(asked_at, time, self.clock.uncorrected());
            }
            Frame::News(news) => {
                self.pass_on(line.peer, &news);
                self.heard.send(Heard::News(news)).ok();
            }
            other => bail!("it said {other:?} out of turn"),
        }
        Ok(())
    }
}

fn resolve(address: &str) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
    found.with_context(|| format!("`{address}` is not the host:port of a machine with IPv4"))
}
