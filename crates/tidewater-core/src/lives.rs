//! How a node finds out that its disk is an image, put back whole so that its files show no sign.
//!
//! The disk lists every run that it has had. Members keep the [marks](RunMark) of this node's latest
//! runs, and hand them back. A genuine one that the disk lacks is of a time that it has forgotten, and
//! so is a message of its own that comes back.
//!
//! After a loss that is known, such things are only to be expected. Each loss draws a new card tag, so
//! from then on only what was done under the present tag is news.

use serde::{Deserialize, Serialize};

use crate::{
    codec,
    identity::{CardTag, Identity},
    ids::Run,
    records::{Key, Records, Table},
};

/// A node's own word that it has had a run. Nobody else can make one, or check it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunMark {
    /// The run.
    pub run: Run,
    /// The start of the card tag that the node then had.
    card: [u8; 2],
    proof: [u8; 6],
}

impl RunMark {
    fn new(identity: &Identity, run: Run, card: [u8; 2]) -> RunMark {
        let proof = codec::hash("run mark", &(*identity.derive_key("run mark"), run, card));
        RunMark { run, card, proof }
    }
}

/// What a disk knows of its own past.
pub(crate) struct Lives {
    /// The mark of this run.
    pub mark: RunMark,
    /// Whether this disk knows that the node has had a life that it lacks.
    has_lost_one: bool,
}

impl Lives {
    /// Notes a run, or that it goes on under a new card tag.
    pub fn new(identity: &Identity, records: &mut Records, run: Run, card: CardTag) -> Lives {
        let mark = RunMark::new(identity, run, codec::prefix(&card));
        records.put(&run_key(run), &mark.card);
        Lives { mark, has_lost_one: records.has(&loss_key()) }
    }

    /// There has been a life that this disk lacks.
    pub fn note_loss(&mut self, records: &mut Records) {
        if !std::mem::replace(&mut self.has_lost_one, true) {
            records.put(&loss_key(), &());
        }
    }

    /// Whether a mark that a member has handed back shows a loss that was not known.
    pub fn is_belied_by_mark(&self, identity: &Identity, records: &Records, it: RunMark) -> bool {
        (!self.has_lost_one || it.card == self.mark.card)
            && !records.has(&run_key(it.run))
            && it == RunMark::new(identity, it.run, it.card)
    }

    /// The same for a message of this node's own, of this run, that its disk lacked.
    pub fn is_belied_by_message(&self, records: &Records, run: Run) -> bool {
        run != self.mark.run
            && (!self.has_lost_one || records.get(&run_key(run)) == Some(self.mark.card))
    }
}

fn run_key(run: Run) -> Key {
    Key::own(Table::Doubt).and("run").and(run)
}

fn loss_key() -> Key {
    Key::own(Table::Doubt).and("lost")
}
