//! The promises' clauses by name, and the tally of what was checked and broken.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use crate::{
    history::{Group, Node},
    limits::VIOLATIONS_PER_CLAUSE,
};

/// The five promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A saved message is never lost.
    Saved,
    /// One epoch, one roster and one key.
    Agreement,
    /// Ten calm seconds end in one epoch.
    Convergence,
    /// A removed member reads no further.
    Removal,
    /// Messages come in order, and no update is dropped silently.
    Order,
}

/// The ways to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Clause {
    /// "Saved" was reported before two other members held the message.
    SavedTooEarly,
    /// Something owed was never shown.
    NeverShown,
    /// A message was shown with other text than was sent, or was never sent at all.
    OtherText,
    /// A message had two members in reach, as had all before it, and was never reported saved.
    NeverSaved,
    /// An accepted message was neither sent nor truly reported unsent.
    NeverSent,
    /// One epoch came with two rosters.
    TwoRosters,
    /// One epoch came with two key fingerprints.
    TwoKeys,
    /// A final roster differs from what the applied updates imply.
    WrongRoster,
    /// Ten seconds into the quiet phase or later, two members in reach report different epochs.
    DifferentEpochs,
    /// Two members of a calm group do.
    DifferentWhenCalm,
    /// The group is two, and no user is being asked about it.
    SilentSchism,
    /// A message sent after a removal was shown to the removed member.
    ShownToRemoved,
    /// Its epoch lists the removed member.
    EpochListsRemoved,
    /// It opens with a key that the removed node holds, has held or could get.
    OpenedByRemoved,
    /// One sender's messages were shown out of send order.
    OutOfOrder,
    /// A message was shown twice.
    ShownTwice,
    /// An inbox, read again, was not what had been shown.
    InboxChanged,
    /// The last word on an update is neither applied nor refused.
    Unaccounted,
    /// The last word on an update is untrue.
    UntrueWord,
    /// An update was turned away, or a running member's send still was at the end.
    TurnedAway,
}

impl Promise {
    /// All five.
    pub const ALL: [Promise; 5] =
        [Self::Saved, Self::Agreement, Self::Convergence, Self::Removal, Self::Order];
}

impl Clause {
    /// The promise that it is part of.
    pub fn promise(self) -> Promise {
        use Clause::*;
        match self {
            SavedTooEarly | NeverShown | OtherText | NeverSaved | NeverSent => Promise::Saved,
            TwoRosters | TwoKeys | WrongRoster => Promise::Agreement,
            DifferentEpochs | DifferentWhenCalm | SilentSchism => Promise::Convergence,
            ShownToRemoved | EpochListsRemoved | OpenedByRemoved => Promise::Removal,
            OutOfOrder | ShownTwice | InboxChanged | Unaccounted | UntrueWord | TurnedAway => {
                Promise::Order
            }
        }
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Clause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// How often a promise was put to the test, and how often it failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    /// Tests made.
    pub checked: u64,
    /// Violations found.
    pub broken: u64,
}

/// One breach of a promise, with enough to find it in the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// How it was broken.
    pub clause: Clause,
    /// Where, unless it concerns a whole node.
    pub group: Option<Group>,
    /// The nodes to look at.
    pub nodes: Vec<Node>,
    /// What happened. Times are in seconds since load began, and lines are the history's.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}: ", self.promise, self.clause)?;
        if let Some(group) = self.group {
            write!(f, "group {group}: ")?;
        }
        f.write_str(&self.detail)
    }
}

#[derive(Default)]
pub struct Findings {
    checked: [u64; 5],
    pub broken: BTreeMap<Clause, u64>,
    pub violations: Vec<Violation>,
    /// The group that is being checked.
    pub group: Option<Group>,
    pub schisms: u64,
    /// Messages that a new life left open to someone whose removal it had no way to hear of.
    pub excused: u64,
}

impl Findings {
    pub fn checked(&mut self, promise: Promise, tests: usize) {
        self.checked[promise as usize] += tests as u64;
    }

    pub fn broke(&mut self, clause: Clause, nodes: &[Node], detail: fmt::Arguments) {
        let count = self.broken.entry(clause).or_default();
        *count += 1;
        if *count <= VIOLATIONS_PER_CLAUSE as u64 {
            let (promise, group) = (clause.promise(), self.group);
            let (nodes, detail) = (nodes.to_vec(), detail.to_string());
            self.violations.push(Violation { promise, clause, group, nodes, detail });
        }
    }

    pub fn tally(&self, promise: Promise) -> Tally {
        let broken = self.broken.iter().filter(|(clause, _)| clause.promise() == promise);
        Tally { checked: self.checked[promise as usize], broken: broken.map(|(_, n)| n).sum() }
    }
}
