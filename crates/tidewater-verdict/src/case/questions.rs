//! The time that a question to a user, and its answer, may buy a group.

use super::Case;
use crate::{
    facts::{CallFacts, EpochFacts},
    history::{Micros, Node, SeatState},
    limits::SETTLE_US,
};

impl Case<'_> {
    /// Whether two nodes may differ by a schism: a running node in their reach asks its user about it,
    /// or was answered in the last ten seconds. No group is in one unless someone has been removed, and
    /// a node that merely lags behind its own side is not. Nor does a third node's question excuse two
    /// that were on one side when it was put.
    pub fn are_in_schism(&self, (a, b): (Node, Node), at: Micros) -> bool {
        let is_near = |node| self.reach.at(at).may_join(node, a);
        let askers = self.group.questions.keys().filter(|&&node| self.is_asking(node, at));
        let mut askers = askers.filter(|&&node| self.may_ask_about(node, (a, b), at));
        let mut takes = self.group.takes.iter().filter(|take| self.is_recent(take, at));
        let mut reports = self.group.seat_reports.values().flatten();
        (askers.any(|&node| is_near(node)) || takes.any(|take| is_near(take.node)))
            && reports.any(|it| it.state == SeatState::Removed && it.said.at <= at)
            && !self.has_long_been_behind(a, b, at)
            && !self.has_long_been_behind(b, a, at)
    }

    /// A tap is an update, and its commit can't reach everyone in one instant. So two nodes may differ
    /// by that commit alone, for ten seconds: they agreed when the tap was made, or one was a guest, and
    /// the new epoch only adds people whom such taps name.
    pub fn differ_only_by_taps(&self, (member, other): (Node, Node), at: Micros) -> bool {
        let counts =
            |tap: &&CallFacts| self.is_recent(tap, at) && self.reach.at(at).joins(tap.node, member);
        let taps: Vec<_> = self.group.taps.iter().filter(counts).collect();
        let is_guest = |node| taps.iter().any(|tap| self.group.named[&tap.number].lists(node));
        taps.iter().any(|tap| {
            let then = |node| self.epoch_of(node, tap.made.at.saturating_sub(1));
            let Some(before) = then(member).or(then(tap.node)) else { return false };
            let adds_only_guests = |epoch: &EpochFacts| {
                let mut added =
                    epoch.roster.iter().filter(|&it| !before.roster.lists(it)).peekable();
                epoch.reported > tap.made
                    && before.roster.iter().all(|it| epoch.roster.lists(it))
                    && added.peek().is_some()
                    && added.all(is_guest)
            };
            self.epoch_of(member, at).is_some_and(adds_only_guests)
                && match self.epoch_of(other, at) {
                    Some(own) => own.id == before.id || adds_only_guests(own),
                    None => !before.roster.lists(other),
                }
        })
    }

    /// Each time at which one of these may have ceased to hold.
    pub fn excuses_end(&self) -> impl Iterator<Item = Micros> {
        let answers = self.group.taps.iter().chain(&self.group.takes);
        let questions = self.group.questions.values().flatten().map(|(since, ..)| since.at);
        let faults = self.run.faults.iter().filter(|_| !self.group.questions.is_empty());
        let ends = answers.map(|answer| (answer.made.at + SETTLE_US).min(self.end));
        ends.chain(questions).chain(faults.map(|(at, _)| *at))
    }

    /// A question that its user has answered counts no more, however often the node repeats it.
    fn is_asking(&self, node: Node, at: Micros) -> bool {
        let asked = &self.group.questions[&node];
        let open = |at| {
            asked.iter().rfind(|it| it.0.at <= at).and_then(|&(_, life, id)| Some((life, id?)))
        };
        let mut answers = self.group.takes.iter().filter(|it| it.node == node && it.made.at <= at);
        open(at).is_some_and(|(life, id)| {
            life == self.run.node(node).life_at(at)
                && !answers.any(|take| {
                    asked
                        .iter()
                        .rfind(|it| it.0 < take.made)
                        .is_some_and(|it| (it.1, it.2) == (life, Some(id)))
                })
        })
    }

    fn may_ask_about(&self, asker: Node, (a, b): (Node, Node), at: Micros) -> bool {
        let put = self.group.questions[&asker].iter().rfind(|it| it.0.at <= at);
        let then = |node| self.group.view(node, put?.0.at).claim();
        [a, b].contains(&asker) || then(a).is_none() || then(a) != then(b)
    }

    /// The end of a run is judged whatever came just before it.
    fn is_recent(&self, answer: &CallFacts, at: Micros) -> bool {
        (answer.made.at..(answer.made.at + SETTLE_US).min(self.end)).contains(&at)
    }

    fn has_long_been_behind(&self, node: Node, other: Node, at: Micros) -> bool {
        let then = |node| self.group.view(node, at.saturating_sub(SETTLE_US)).claim();
        then(node).zip(then(other)).is_some_and(|(own, ahead)| {
            self.group.view(node, at).claim() == Some(own)
                && own != ahead
                && self.group.epochs.descends(ahead, own)
                && self.group.epochs.branch(ahead).take_while(|&id| id != own).all(|id| {
                    self.group.epochs.get(id).is_some_and(|epoch| epoch.roster.lists(node))
                })
        })
    }

    fn epoch_of(&self, node: Node, at: Micros) -> Option<&EpochFacts> {
        self.group.epochs.get(self.group.view(node, at).claim()?)
    }
}
