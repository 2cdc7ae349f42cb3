//! How a node finds out that its disk is an image, put back whole so that its files show no sign.
//!
//! The disk lists every run that it has had. Members keep the [marks](RunMark) of this node's latest
//! runs, and hand them back. A genuine one that the disk lacks is of a time that it has forgotten, and
//! so is a message of its own that comes back.
//!
//! After a loss that is known, such things are only to be expected. Each loss draws a new card tag, so
//! from then on only what was done under the present tag is news, or what a member saw after that.

use serde::{Deserialize, Serialize};

use crate::{
    codec,
    identity::{CardTag, Identity},
    ids::Run,
    records::{Key, Records, Table},
    tuning,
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

/// Puts a member's new mark before its earlier ones. The last under another card tag is kept longest,
/// since it shows an image of that time which runs came after it.
pub(crate) fn add_mark(marks: &mut Vec<RunMark>, latest: RunMark) {
    marks.insert(0, latest);
    if let [_, .., next, last_but_one, last] = marks[..]
        && marks.len() > tuning::RUNS_REMEMBERED
        && next.card == last_but_one.card
        && last_but_one.card != last.card
    {
        marks.remove(marks.len() - 2);
    }
    marks.truncate(tuning::RUNS_REMEMBERED);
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

    /// Whether the disk knows of such a life.
    pub fn has_lost_one(&self) -> bool {
        self.has_lost_one
    }

    /// Takes the marks that a member has handed back, the latest first, and says whether they show a
    /// loss that was not known.
    pub fn take_marks(
        &self,
        identity: &Identity,
        records: &mut Records,
        marks: &[RunMark],
    ) -> bool {
        let is_present = |it: &RunMark| it.card == self.mark.card;
        let later = marks.iter().rposition(|it| is_present(it) && it.run != self.mark.run);
        let is_news = |&(at, it): &(usize, &RunMark)| {
            // Their order is only that member's word, so it is taken once for each tag.
            let is_later = || Some(at) < later && !records.has(&tag_key(it.card));
            (!self.has_lost_one || is_present(it) || is_later())
                && !records.has(&run_key(it.run))
                && *it == RunMark::new(identity, it.run, it.card)
        };
        let news = marks.iter().enumerate().find(is_news);
        news.inspect(|(_, it)| records.put(&tag_key(it.card), &())).is_some()
    }

    /// Whether a message of this node's own, of this run, that its disk lacked shows one.
    pub fn is_belied_by_message(&self, records: &Records, run: Run) -> bool {
        run != self.mark.run
            && (!self.has_lost_one || records.get(&run_key(run)) == Some(self.mark.card))
    }
}

fn run_key(run: Run) -> Key {
    Key::own(Table::Doubt).and("run").and(run)
}

fn tag_key(card: [u8; 2]) -> Key {
    Key::own(Table::Doubt).and("tag").and(card)
}

fn loss_key() -> Key {
    Key::own(Table::Doubt).and("lost")
}
