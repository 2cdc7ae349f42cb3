//! A whole node, among a member, a removed member and a stranger who all talk signed nonsense.
//!
//! Whatever they say, it must not panic or spin, give a key to someone outside that key's roster,
//! show a message in an honest person's name, accuse one, or spoil its disk. And if it still has a seat when
//! they fall silent, and they have not revoked it, it must be able to remove everyone else and write again.

use std::{collections::BTreeSet, time::Duration};

use arbitrary::{Result, Unstructured};
use tidewater_core::{
    Instant, Node, PersonId, Transmit,
    api::{Content, DeliveryState, Happening, Standing},
    codec, forensics,
    wire::{Frame, Item, Talk},
};

use super::{
    nonsense::{Nonsense, UNASKED},
    world::{
        self, ABSENT, CROWD, MEMBER, PEOPLE, REMOVED, STRANGER, VICTIM, WORLD, World, address,
    },
};
use crate::{
    Intruder,
    bare::{Memory, at, drain},
};

const MOST_TURNS: u8 = 32;
const TRIP: Duration = Duration::from_millis(20);
/// A node that asks to be woken this soon, every time for this many steps, is spinning. A timer
/// that is never cleared looks like that, since the node always puts its deadline a little ahead.
const SPINNING: (Duration, u32) = (Duration::from_millis(1), 100);
const SOUNDING_BYTES: usize = 4;
/// The most that one survey sounds a member.
const SURVEY_SOUNDINGS: usize = 24;
/// Far more than any wait for a winner or a ledger that never comes.
const RECOVERY: Duration = Duration::from_secs(120);

struct Enemy {
    person: usize,
    intruder: Intruder,
    nonsense: Nonsense,
}

struct Bout {
    world: &'static World,
    now: Instant,
    node: Node,
    disk: Memory,
    victim: PersonId,
    enemies: Vec<Enemy>,
    /// For how many steps in a row the node has wanted to be woken at once.
    restless_steps: u32,
    /// Those of them that were not counted, since it sounded someone.
    sounding_steps: usize,
    /// Whether the enemies have had its own organisation revoke it.
    is_revoked: bool,
    mesh_words: BTreeSet<(bool, u8)>,
}

/// Plays one input to a fresh copy of the victim.
pub fn member(input: &[u8]) {
    play(&WORLD, input);
}

/// The same in a large group, where ranges and relays come into play.
pub fn crowd(input: &[u8]) {
    play(&CROWD, input);
}

/// Plays an input as [`member`] does, and says which kinds of answer the node was lured into asking
/// for, by their numbers on the wire.
pub fn answers_served(input: &[u8]) -> BTreeSet<u8> {
    play(&WORLD, input).0
}

/// Plays an input, and says which kinds of word about the network the hostile member said. Each is
/// whether it is talk and not an item, and its number on the wire.
pub fn mesh_words(input: &[u8], is_crowd: bool) -> BTreeSet<(bool, u8)> {
    play(if is_crowd { &CROWD } else { &WORLD }, input).1
}

fn play(world: &'static World, input: &[u8]) -> (BTreeSet<u8>, BTreeSet<(bool, u8)>) {
    let (now, disk) = (Instant::default(), world.disks[VICTIM].copy());
    let node = world::open(VICTIM, &disk, 1, now);
    let mut bout = Bout {
        world,
        now,
        victim: node.id(),
        node,
        disk,
        enemies: Vec::new(),
        restless_steps: 0,
        sounding_steps: 0,
        is_revoked: false,
        mesh_words: BTreeSet::new(),
    };
    let mut input = Unstructured::new(input);
    for turn in 0..MOST_TURNS {
        if input.is_empty() || bout.turn(turn, &mut input).is_err() {
            break;
        }
    }
    bout.check_keys();
    bout.is_revoked = bout.enemies.iter().any(|enemy| enemy.nonsense.has_revoked.get());
    let served = bout.enemies.drain(..).flat_map(|enemy| enemy.intruder.served).collect();
    bout.recover();
    bout.check_events();
    world::open(VICTIM, &bout.disk, u8::MAX, bout.now);
    (served, bout.mesh_words)
}

fn mesh_word(frame: Frame) -> Option<(bool, u8)> {
    match frame {
        Frame::Talk(_, Talk::Mesh(talk)) => Some((true, codec::encode(&talk)[0])),
        Frame::Push(_, item) | Frame::Relay(_, item, _) => {
            matches!(item, Item::Place(..) | Item::BadRelays(..))
                .then(|| (false, codec::encode(&item)[0]))
        }
        _ => None,
    }
}

impl Bout {
    fn turn(&mut self, turn: u8, input: &mut Unstructured) -> Result<()> {
        let (now, group, victim) = (at(self.now), self.world.group, self.victim);
        let mut span = TRIP;
        match input.int_in_range(0..=23)? {
            0 => span = Duration::from_millis(*input.choose(&[100, 500, 2_000, 5_000])?),
            1 => _ = self.node.send(now, group, Content::default(), None),
            2 => _ = self.node.refresh(now, group),
            3 => {
                _ = self.node.remove(now, group, world::identity(input.choose_index(PEOPLE)?).id())
            }
            4 => {
                let card = self.node.card_of(world::identity(input.choose_index(PEOPLE)?).id());
                _ = self.node.add(now, group, card.as_slice());
            }
            5 => {
                self.node = world::open(VICTIM, &self.disk, 2 + turn, self.now);
                // Each start has its own neighbours to dial.
                (self.restless_steps, self.sounding_steps) = (0, 0);
            }
            23 => self.node.set_spare_bytes(*input.choose(&[0, 1 << 20, u64::MAX])?),
            kind => {
                let enemy = self.enemy(*input.choose(&[MEMBER, MEMBER, REMOVED, STRANGER])?);
                let mut bytes = codec::encode(&enemy.nonsense.frame(input)?);
                if kind == 6 {
                    let at = input.choose_index(bytes.len())?;
                    bytes[at] = input.arbitrary()?;
                }
                if let Some(Frame::Talk(group, Talk::Answer(UNASKED, answer))) =
                    codec::decode(&bytes)
                {
                    enemy.intruder.serve(victim, group, enemy.nonsense.bait(), answer);
                    span = 3 * TRIP;
                } else {
                    enemy.intruder.say_bytes(victim, &bytes);
                }
                if enemy.person == MEMBER {
                    self.mesh_words.extend(codec::decode(&bytes).and_then(mesh_word));
                }
            }
        }
        self.pass(span);
        Ok(())
    }

    /// Each comes on only when it is first needed, since a handshake costs more than most turns.
    fn enemy(&mut self, person: usize) -> &mut Enemy {
        let at =
            self.enemies.iter().position(|enemy| enemy.person == person).unwrap_or_else(|| {
                let mut intruder = Intruder::new(world::identity(person));
                intruder.locate(self.victim, address(VICTIM));
                let nonsense = Nonsense::new(self.world.forger(person));
                self.enemies.push(Enemy { person, intruder, nonsense });
                self.enemies.len() - 1
            });
        &mut self.enemies[at]
    }

    fn pass(&mut self, span: Duration) {
        let until = self.now + span;
        while self.now < until {
            let (was_quiet, has_sounded) = self.exchange();
            let is_restless = self.node.deadline().is_some_and(|at| at - self.now < SPINNING.0);
            // A survey's soundings are paced, a quarter of a millisecond apart.
            let is_survey =
                has_sounded && self.sounding_steps < SURVEY_SOUNDINGS * self.world.members;
            (self.restless_steps, self.sounding_steps) = match is_restless {
                true if is_survey => (self.restless_steps, self.sounding_steps + 1),
                true => (self.restless_steps + 1, self.sounding_steps),
                false => (0, 0),
            };
            assert!(self.restless_steps < SPINNING.1, "the node never rests");
            // Woken late, a node that paces its handshakes to a crowd would always seem overdue.
            let next = self.node.deadline().filter(|_| was_quiet);
            self.now = next.unwrap_or(self.now + TRIP / 4).min(until);
        }
    }

    /// Passes datagrams both ways, and says whether the node was sent none, and whether it sounded anyone.
    fn exchange(&mut self) -> (bool, bool) {
        let (sent, mut was_quiet) = (drain(&mut self.node, self.now), true);
        for Enemy { person, intruder, nonsense } in &mut self.enemies {
            for datagram in sent.iter().filter(|datagram| datagram.to == address(*person)) {
                intruder.receive(self.now, address(VICTIM), &datagram.bytes);
            }
            for (_, frame) in intruder.take_news() {
                if let Some(answer) = nonsense.hear(frame) {
                    intruder.say(self.victim, &Frame::Talk(self.world.group, answer));
                }
            }
            while let Some(Transmit { bytes, .. }) = intruder.poll_transmit(self.now) {
                self.node.receive(at(self.now), address(*person), &bytes);
                was_quiet = false;
            }
        }
        (was_quiet, sent.iter().any(|datagram| datagram.bytes.len() == SOUNDING_BYTES))
    }

    fn check_keys(&mut self) {
        for Enemy { intruder, nonsense, .. } in &mut self.enemies {
            nonsense.secrets().for_each(|(leaf, secret)| intruder.hold(leaf, secret));
        }
        let heads = [&self.world.disks[VICTIM], &self.disk]
            .map(|disk| forensics::head(disk, self.world.group));
        for (epoch, key) in
            heads.iter().flatten().filter(|(epoch, _)| epoch.header.author == self.victim)
        {
            for enemy in &self.enemies {
                let is_listed = epoch.roster.lists(world::identity(enemy.person).id());
                assert!(is_listed || !enemy.intruder.has_heard_key(key), "a key leaked");
            }
        }
    }

    fn check_events(&mut self) {
        let honest = [self.victim, world::identity(ABSENT).id()];
        for event in self.node.events_after(0, usize::MAX).expect("cursor 0 is always known") {
            match event.what {
                Happening::Shown(message) => {
                    assert!(!honest.contains(&message.sender), "a forged message was shown");
                }
                Happening::Twins(twins) => {
                    assert!(!honest.contains(&twins.sender), "an honest person was accused");
                }
                _ => {}
            }
        }
    }

    fn recover(&mut self) {
        let (group, deadline) = (self.world.group, self.now + RECOVERY);
        let mut message = None;
        self.node.set_spare_bytes(u64::MAX);
        loop {
            let view = self.node.group(at(self.now), group).expect("a group is never forgotten");
            let sent = message.and_then(|id| self.node.delivery(group, id).ok());
            let is_alone = view.epoch.is_some_and(|epoch| epoch.roster == [self.victim]);
            let is_lost = self.node.organisation().is_some_and(|it| it.is_lost);
            assert!(self.is_revoked || !is_lost, "the node believes a revocation that nobody made");
            if view.standing == Standing::Out
                || is_lost
                || is_alone && sent.is_some_and(|sent| sent.state == DeliveryState::Sent)
            {
                return;
            }
            assert!(self.now < deadline, "the node is stuck: {:?}", view.waiting);
            for other in view.members.iter().filter(|member| member.id != self.victim) {
                _ = self.node.remove(at(self.now), group, other.id);
            }
            message = message
                .or_else(|| self.node.send(at(self.now), group, Content::default(), None).ok());
            self.pass(if is_alone { TRIP } else { TRIP * 25 });
        }
    }
}
