//! iroh-gossip's own state machine (HyParView and Plumtree) on every member, over [`Quic`].

use std::{fmt, mem, str::FromStr, time::Duration};

use anyhow::{Result, bail};
use iroh_gossip::proto::{
    Command, Config, Event, InEvent, OutEvent, PeerData, Scope, State, Timer, TopicId,
};
use rand::{SeedableRng, rngs::StdRng};
use tidewater_drill::{
    NodeIndex,
    link::{Air, LinkFault},
    time::{MILLISECOND, Micros, SECOND},
    timetable::Timetable,
};

use super::{
    Contender, Shown,
    quic::{Frame, Quic},
};
use crate::world::World;

const TOPIC: TopicId = TopicId::from_bytes([0; 32]);
/// Members join one by one, each through someone who is in, so that the overlay is healthy.
const JOIN_INTERVAL: Micros = 100 * MILLISECOND;
const SETTLING: Micros = 10 * SECOND;

/// The settings that matter most to the wait, written `5,80,7`, which are the defaults.
#[derive(Clone)]
pub struct Tuning {
    neighbours: u16,
    /// How long a message that was announced is waited for before it is asked for.
    graft_ms: u16,
    /// How many hops shorter another way must be for the tree to change to it.
    shortcut_hops: u16,
}

impl Tuning {
    fn config(&self) -> Config {
        let mut config = Config::default();
        config.membership.active_view_capacity = self.neighbours.into();
        config.broadcast.graft_timeout_1 = Duration::from_millis(self.graft_ms.into());
        config.broadcast.optimization_threshold = self.shortcut_hops.into();
        config
    }
}

impl FromStr for Tuning {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Tuning> {
        let numbers: Vec<u16> = text.split(',').map(str::parse).collect::<Result<_, _>>()?;
        let [neighbours, graft_ms, shortcut_hops] = numbers[..] else {
            bail!("give three numbers, such as 5,80,7");
        };
        Ok(Tuning { neighbours, graft_ms, shortcut_hops })
    }
}

impl fmt::Display for Tuning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "iroh-gossip {},{},{}", self.neighbours, self.graft_ms, self.shortcut_hops)
    }
}

pub struct Swarm {
    members: Vec<State<NodeIndex, StdRng>>,
    quic: Quic,
    timers: Timetable<(NodeIndex, Timer<NodeIndex>)>,
    formed_at: Micros,
    shown: Vec<Shown>,
}

impl Swarm {
    pub fn form(world: &World, tuning: &Tuning) -> Result<Swarm> {
        let mut rng = fastrand::Rng::with_seed(world.seed);
        let member = |me| {
            State::new(me, PeerData::default(), tuning.config(), StdRng::seed_from_u64(rng.u64(..)))
        };
        let mut swarm = Swarm {
            members: (0..world.members).map(member).collect(),
            quic: Quic::new(world)?,
            timers: Timetable::default(),
            formed_at: 0,
            shown: Vec::new(),
        };
        for member in 0..world.members {
            let contact = (member > 0).then(|| rng.u32(..member));
            let join = Command::Join(contact.into_iter().collect());
            swarm.handle(member, InEvent::Command(TOPIC, join))?;
            swarm.run_until(swarm.quic.now() + JOIN_INTERVAL)?;
        }
        swarm.run_until(swarm.quic.now() + SETTLING)?;
        swarm.quic.medium.change(&LinkFault::EndSetUp);
        swarm.formed_at = swarm.quic.now();
        Ok(swarm)
    }

    fn handle(&mut self, member: NodeIndex, event: InEvent<NodeIndex>) -> Result<()> {
        let now = self.quic.now();
        for out in self.members[member as usize].handle(event, self.quic.instant().into(), None) {
            match out {
                OutEvent::SendMessage(to, message) => {
                    // As on iroh's wire, the stream stands for the topic, which is not repeated.
                    let bytes = postcard::to_stdvec(&message)?.split_off(TOPIC.as_bytes().len());
                    self.quic.send(Frame { from: member, to, bytes })?;
                }
                OutEvent::ScheduleTimer(delay, timer) => {
                    self.timers.push(now + delay.as_micros() as Micros, (member, timer));
                }
                OutEvent::EmitEvent(_, Event::Received(gossip)) => {
                    let text = String::from_utf8(gossip.content.into())?;
                    self.shown.push(Shown { at: now - self.formed_at, reader: member, text });
                }
                // Connections stay open, so a neighbour that returns costs no second handshake.
                OutEvent::DisconnectPeer(_) | OutEvent::EmitEvent(..) | OutEvent::PeerData(..) => {}
            }
        }
        Ok(())
    }
}

impl Contender for Swarm {
    fn broadcast(&mut self, sender: NodeIndex, text: &str) -> Result<()> {
        let broadcast = Command::Broadcast(text.to_owned().into(), Scope::Swarm);
        self.handle(sender, InEvent::Command(TOPIC, broadcast))
    }

    fn run_until(&mut self, until: Micros) -> Result<Vec<Shown>> {
        let until = self.formed_at + until;
        while self.quic.now() < until {
            let limit = self.timers.next_at().map_or(until, |at| at.min(until));
            for Frame { from, to, bytes } in self.quic.step(limit)? {
                let message = postcard::from_bytes(&[&TOPIC.as_bytes()[..], &bytes].concat())?;
                self.handle(to, InEvent::RecvMessage(from, message))?;
            }
            while let Some((_, (member, timer))) = self.timers.pop_due(self.quic.now()) {
                self.handle(member, InEvent::TimerExpired(timer))?;
            }
        }
        Ok(mem::take(&mut self.shown))
    }

    fn take_air(&mut self) -> Air {
        self.quic.medium.take_air()
    }
}
