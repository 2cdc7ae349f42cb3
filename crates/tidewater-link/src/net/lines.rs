//! Whose turn it is: a line of peers for each place and class, oldest frame first.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    CLASSES, Class,
    frames::outbox::Waiting,
    tuning,
    ways::{Place, Ways},
};
use crate::{ids::PersonId, time::Instant};

/// What can wait gets one turn in so many, so that it can't starve.
const SPARE_TURN: u8 = 8;

/// A lower ticket passes all that is fetched.
pub const LATER: u64 = 1 << 62;

/// Where one peer stands.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Turns(pub Place, pub [Waiting; CLASSES.len()]);

#[derive(Default)]
struct Line {
    peers: BTreeSet<(u64, PersonId)>,
    bytes: usize,
    /// About the most datagrams that it has held since it was last empty.
    longest: usize,
}

/// A peer's turn, and about how many datagrams wait behind it.
pub struct Turn {
    pub person: PersonId,
    pub class: Class,
    pub waiting: usize,
}

#[derive(Default)]
pub struct Lines {
    lines: BTreeMap<(Place, Class), Line>,
    turns: u8,
}

impl Lines {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn replace(&mut self, person: PersonId, old: &Turns, new: &Turns) {
        for class in CLASSES {
            let (was, is) = (old.1[class as usize], new.1[class as usize]);
            if (old.0, was) == (new.0, is) {
                continue;
            }
            if let Some(((ticket, bytes), line)) = was.zip(self.lines.get_mut(&(old.0, class))) {
                line.peers.remove(&(ticket, person));
                line.bytes -= bytes;
                line.peers.is_empty().then(|| self.lines.remove(&(old.0, class)));
            }
            if let Some((ticket, bytes)) = is {
                let line = self.lines.entry((new.0, class)).or_default();
                line.peers.insert((ticket, person));
                line.bytes += bytes;
                let length = line.peers.len().max(line.bytes / tuning::SAFE_BYTES);
                line.longest = line.longest.max(length);
            }
        }
    }

    /// What waits for a place in this class and those before it.
    pub fn bytes(&self, place: Place, class: Class) -> usize {
        self.lines.range((place, CLASSES[0])..=(place, class)).map(|(_, line)| line.bytes).sum()
    }

    /// Whoever is in the middle of each line of this class that is not for abroad.
    pub fn middles(&self, class: Class) -> impl Iterator<Item = PersonId> {
        let is_meant =
            move |it: &(Place, Class)| it.1 == class && matches!(it.0, Place::Home | Place::Astray);
        let lines = self.lines.iter().filter(move |it| is_meant(it.0) && it.1.peers.len() > 2);
        lines.filter_map(|(_, line)| Some(line.peers.iter().nth(line.peers.len() / 2)?.1))
    }

    /// The next turn that the ways allow, or else when there may be one.
    pub fn next(&mut self, now: Instant, ways: &Ways) -> Result<Turn, Option<Instant>> {
        let (mut best, mut opens_at) = (None, None::<Instant>);
        let is_spare = self.turns.is_multiple_of(SPARE_TURN);
        for (&(place, class), line) in &self.lines {
            let Some(at) = ways.opens_at(now, place, class) else { continue };
            if at > now {
                opens_at = Some(opens_at.map_or(at, |it| it.min(at)));
            } else if let Some(&first) = line.peers.first() {
                let rank = Some(if first.0 < LATER { Class::Fetch } else { class })
                    .filter(|&it| !is_spare || it < Class::Request);
                best = best.into_iter().chain([(rank, first, place, class)]).min();
            }
        }
        let (_, (_, person), place, class) = best.ok_or(opens_at)?;
        self.turns = self.turns.wrapping_add(1);
        Ok(self.turn(person, place, class))
    }

    /// A turn out of order, for a peer who is being sent an ack anyway. If it `is_idle`, that needs
    /// no room in the window, which the dead may have filled.
    pub fn early(
        &self,
        now: Instant,
        ways: &Ways,
        person: PersonId,
        turns: &Turns,
        is_idle: bool,
    ) -> Option<Turn> {
        let is_open = |&class: &Class| {
            turns.1[class as usize].is_some()
                && ways.rested_at(now, turns.0, class) <= now
                && (is_idle || ways.opens_at(now, turns.0, class).is_some_and(|at| at <= now))
        };
        CLASSES.into_iter().find(is_open).map(|class| self.turn(person, turns.0, class))
    }

    fn turn(&self, person: PersonId, place: Place, class: Class) -> Turn {
        let count = |line: &Line| line.longest - 1;
        Turn { person, class, waiting: self.lines.get(&(place, class)).map_or(0, count) }
    }
}
