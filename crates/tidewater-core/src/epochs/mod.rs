//! The epoch tree: which key is in force.
//!
//! Anyone commits at once on the epoch that they are in, so epochs form a tree. Each has a signed
//! [header], which proves its [roster] to someone who never entered it, and the [winner] rule
//! picks the tip that everyone moves to. The [keyring] is what a node knows of epochs and who may
//! be told their keys; the [branch] is the MLS states that it holds itself.

pub(crate) mod branch;
pub mod header;
pub(crate) mod keyring;
pub mod roster;
pub mod winner;

use branch::Branch;
use keyring::Keyring;
use roster::Roster;

use crate::{ids::GroupId, ledger::book::Book, records::Records, time::Instant};

/// What a node knows of who belongs to a group and of its keys. Everything else reads these three.
pub(crate) struct Keys {
    pub book: Book,
    pub keyring: Keyring,
    pub branch: Branch,
}

impl Keys {
    pub fn load(group: GroupId, records: &mut Records, now: Instant) -> Keys {
        let mut keyring = Keyring::new(group);
        let branch = Branch::load(group, records, &mut keyring, now);
        Keys { book: Book::load(group, records), keyring, branch }
    }

    /// Whether the group is too large for everyone to talk to everyone.
    pub fn is_large(&self) -> bool {
        self.book.seats().is_large()
    }

    /// Those whom the group's news is pushed to: who has a seat, and has been let in.
    pub fn members(&self) -> Roster {
        let is_in =
            |&person: &_| self.branch.head().is_none_or(|head| head.epoch.roster.lists(person));
        Roster::new(self.book.seats().standing().iter().copied().filter(is_in).collect())
    }
}
