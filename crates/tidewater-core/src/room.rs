//! What the groups that the user has not touched may take of a node, all together.
//!
//! Anyone with a node's card can put it in groups, and give any number of keys a seat there. So no
//! bound for each group or each member holds a stranger. Strangers' groups share one room instead,
//! and those that colleagues have invited the user to share another, which no stranger can fill.

use serde::{Deserialize, Serialize};

use crate::{time::Instant, tuning};

/// Why a node is in a group.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ConsentLevel {
    /// On a stranger's word.
    Request,
    /// On a colleague's.
    Invited,
    /// The user has done something in it.
    Touched,
}

/// About how many bytes some groups take: of memory, but for the last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Load {
    /// Their ledgers.
    pub ledgers: u64,
    /// The pages that wait for the rest of a ledger.
    pub gathered: u64,
    /// All else that a peer can make grow: people, epochs, leads, and pushes that wait.
    pub held: u64,
    /// What they have had written to the disk as requests.
    pub written: u64,
}

/// One room.
#[derive(Default)]
pub struct Room {
    pub load: Load,
    /// When the work on its ledgers will have been paid off.
    paid_at: Instant,
    /// The same, as of when that work last spent the whole ration.
    recovered_at: Instant,
    /// What its groups have written since the disk became short.
    written_bytes: u64,
}

impl Room {
    /// Whether its groups hear nothing, until they hold less, time has passed or the user touches them.
    pub fn is_spent(&self, now: Instant) -> bool {
        self.load.held >= tuning::MOST_UNTOUCHED_HELD
            || self.is_overworked(now)
            || self.written_bytes >= tuning::UNTOUCHED_WRITES_WHEN_SHORT
    }

    fn is_overworked(&self, now: Instant) -> bool {
        self.paid_at - now >= time_for(tuning::UNTOUCHED_WORK.at_once)
    }

    /// Whether it has spent all of its work, and has yet to pay that off.
    pub fn is_recovering(&self, now: Instant) -> bool {
        now < self.recovered_at
    }

    /// Whether half of its work is spent.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.paid_at - now >= time_for(tuning::UNTOUCHED_WORK.at_once / 2)
    }

    /// Whether a new group might not fit.
    pub fn is_tight(&self, now: Instant) -> bool {
        self.is_spent(now)
            || self.is_busy(now)
            || self.load.ledgers >= tuning::MOST_UNTOUCHED_WEIGHT / 2
            || self.load.gathered >= tuning::MOST_UNTOUCHED_GATHERED / 2
    }

    /// Whether its groups take all the memory that they may.
    pub fn is_full(&self) -> bool {
        self.load.ledgers >= tuning::MOST_UNTOUCHED_WEIGHT
            || self.load.held >= tuning::MOST_UNTOUCHED_HELD
    }

    /// Whether a group that once took so much of it fits again. None takes more than an empty room has.
    pub fn fits(&self, own: Load) -> bool {
        let most_ledgers = tuning::MOST_UNTOUCHED_WEIGHT + tuning::ROOM_FOR_REMOVALS;
        self.load.ledgers + own.ledgers.min(tuning::MOST_UNTOUCHED_WEIGHT) < most_ledgers
            && self.load.held + own.held.min(tuning::MOST_UNTOUCHED_HELD / 2)
                < tuning::MOST_UNTOUCHED_HELD
    }

    /// Whether half of it is still free with such a group.
    pub fn fits_easily(&self, own: Load) -> bool {
        self.load.ledgers + own.ledgers < tuning::MOST_UNTOUCHED_WEIGHT / 2
            && self.load.held + own.held < tuning::MOST_UNTOUCHED_HELD / 2
    }

    /// One of its groups has worked for so many steps, and written so much to a disk that is short.
    pub fn charge(&mut self, now: Instant, steps: u64, written_bytes: u64) {
        self.paid_at = self.paid_at.max(now) + time_for(steps);
        if self.is_overworked(now) {
            self.recovered_at = self.paid_at;
        }
        self.written_bytes += written_bytes;
    }
}

fn time_for(steps: u64) -> std::time::Duration {
    std::time::Duration::from_micros(steps / (tuning::UNTOUCHED_WORK.per_s / 1_000_000))
}

/// Both rooms.
#[derive(Default)]
pub struct Rooms {
    both: [Room; 2],
    /// How many groups are no requests.
    wanted: usize,
}

impl Rooms {
    /// The room of the groups on this consent level. Those that are touched need none.
    pub fn of(&self, consent_level: ConsentLevel) -> Option<&Room> {
        self.both.get(consent_level as usize)
    }

    /// The same, to change.
    pub fn of_mut(&mut self, consent_level: ConsentLevel) -> Option<&mut Room> {
        self.both.get_mut(consent_level as usize)
    }

    /// Whether other groups may be made to wait for one on this consent level. A stranger could keep its
    /// own unsettled for ever, so a request holds up only other requests.
    pub fn may_go_first(&self, consent_level: ConsentLevel) -> bool {
        consent_level != ConsentLevel::Request || self.wanted == 0
    }

    /// A group takes up this much.
    pub fn enter(&mut self, (consent_level, own): (ConsentLevel, Load)) {
        self.wanted += usize::from(consent_level != ConsentLevel::Request);
        if let Some(Room { load, .. }) = self.of_mut(consent_level) {
            load.ledgers += own.ledgers;
            load.gathered += own.gathered;
            load.held += own.held;
            load.written += own.written;
        }
    }

    /// It no longer does.
    pub fn leave(&mut self, (consent_level, own): (ConsentLevel, Load)) {
        self.wanted -= usize::from(consent_level != ConsentLevel::Request);
        if let Some(Room { load, .. }) = self.of_mut(consent_level) {
            load.ledgers -= own.ledgers;
            load.gathered -= own.gathered;
            load.held -= own.held;
            load.written -= own.written;
        }
    }

    /// The disk is no longer short.
    pub fn on_disk_freed(&mut self) {
        self.both.iter_mut().for_each(|room| room.written_bytes = 0);
    }
}
