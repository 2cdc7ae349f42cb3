//! How a node finds out that its disk is an image, put back whole so that its files show no sign.
//!
//! The disk lists every run that it has had. Members keep the [marks](RunMark) of this node's latest
//! runs, and hand them back. A genuine one that the disk lacks is of a time that it has forgotten, and
//! so is a message of its own that comes back. An image can be taken of a node that is running, so a long
//! run gets a new mark from time to time.
//!
//! After a loss that is known, such things are only to be expected. Each loss draws a new card tag, so
//! from then on only what was done under the present tag is news, or what a member saw after that, or
//! under a tag that nobody spoke of while the disk was hearing everyone.

use serde::{Deserialize, Serialize};

use crate::{
    codec,
    disk::SyncMark,
    identity::{CardTag, Identity},
    ids::{GroupId, Run},
    records::{Key, Records, Table},
    time::Instant,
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
    run: Run,
    /// The latest mark of this run,
    pub mark: RunMark,
    /// and since when it has been in use.
    pub marked_at: Instant,
    /// The one to follow it. A power cut must not take from the disk one that a member has.
    next: Option<(SyncMark, RunMark)>,
    /// Whether this disk knows that the node has had a life that it lacks.
    has_lost_one: bool,
}

impl Lives {
    /// Notes a run, or that it goes on under a new card tag.
    pub fn new(
        identity: &Identity,
        records: &mut Records,
        now: Instant,
        run: Run,
        card: CardTag,
    ) -> Lives {
        let mark = RunMark::new(identity, run, codec::prefix(&card));
        records.put(&run_key(run), &mark.card);
        records.put(&had_key(mark.card), &());
        Lives { run, mark, marked_at: now, next: None, has_lost_one: records.has(&loss_key()) }
    }

    /// Renews the mark when that is due, as if a run with a name from `draw` had begun.
    pub fn poll(
        &mut self,
        identity: &Identity,
        records: &mut Records,
        now: Instant,
        draw: impl FnOnce() -> Run,
    ) {
        if let Some((_, next)) = self.next.take_if(|(written, _)| records.is_synced(*written)) {
            (self.mark, self.marked_at) = (next, now);
        } else if self.next.is_none() && now - self.marked_at >= tuning::MARK_LIFE {
            let next = RunMark::new(identity, draw(), self.mark.card);
            records.put(&run_key(next.run), &next.card);
            self.next = Some((records.sync_soon(), next));
        }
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
    /// loss that was not known. They come by a group, which may be in doubt.
    pub fn take_marks(
        &self,
        identity: &Identity,
        records: &mut Records,
        (group, is_in_doubt): (GroupId, bool),
        marks: &[RunMark],
    ) -> bool {
        let is_genuine = |it: &RunMark| *it == RunMark::new(identity, it.run, it.card);
        for mark in marks.iter().filter(|it| is_in_doubt && is_genuine(it)) {
            if !records.has(&met_key(group, mark.card)) {
                records.put(&met_key(group, mark.card), &());
            }
        }
        let is_present = |it: &RunMark| it.card == self.mark.card;
        let later = marks.iter().rposition(|it| is_present(it) && it.run != self.mark.run);
        let is_news = |&(at, it): &(usize, &RunMark)| {
            let is_unmet =
                || !records.has(&had_key(it.card)) && !records.has(&met_key(group, it.card));
            // A member can put them in any order, or keep one back, so that is taken once for each tag.
            let is_later = || (Some(at) < later || is_unmet()) && !records.has(&tag_key(it.card));
            (!self.has_lost_one || is_present(it) || is_later())
                && !records.has(&run_key(it.run))
                && is_genuine(it)
        };
        let news = marks.iter().enumerate().find(is_news);
        news.inspect(|(_, it)| records.put(&tag_key(it.card), &())).is_some()
    }

    /// Whether a message of this node's own, of this run, that its disk lacked shows one.
    pub fn is_belied_by_message(&self, records: &Records, run: Run) -> bool {
        run != self.run
            && (!self.has_lost_one || records.get(&run_key(run)) == Some(self.mark.card))
    }
}

fn run_key(run: Run) -> Key {
    Key::own(Table::Doubt).and("run").and(run)
}

fn tag_key(card: [u8; 2]) -> Key {
    Key::own(Table::Doubt).and("tag").and(card)
}

fn had_key(card: [u8; 2]) -> Key {
    Key::own(Table::Doubt).and("had").and(card)
}

fn met_key(group: GroupId, card: [u8; 2]) -> Key {
    Key::of(Table::Doubt, group).and("met").and(card)
}

fn loss_key() -> Key {
    Key::own(Table::Doubt).and("lost")
}
