//! What a node asks its user about members, and when the drill's users answer.

use std::collections::BTreeMap;

use tidewater_core::{PersonId, UpdateId, api};

use super::task::Intent;
use crate::{
    GroupIndex, NodeIndex,
    time::{Micros, SECOND},
};

/// How long a user takes to answer.
const PATIENCE: Micros = 5 * SECOND;
/// People do not all let the same guests in in one instant, and the first answer serves all who hear of it.
const GAP: Micros = 2 * SECOND;

type User = (NodeIndex, GroupIndex);

/// All that a node asks about one group.
#[derive(Debug, Default)]
pub struct Questions {
    /// Those whose earlier removal the group lacks.
    removals: Vec<PersonId>,
    /// Those who wait for a tap.
    waiting: Vec<PersonId>,
    /// Whether the node's own messages wait for that.
    is_held_up: bool,
    /// A ledger that it has refused, and would take.
    pub(super) other_side: Option<UpdateId>,
}

impl From<api::Group> for Questions {
    fn from(group: api::Group) -> Questions {
        Questions {
            removals: group.questions,
            waiting: [group.waiting_list, group.waiting_singly].concat(),
            is_held_up: !group.doubted.is_empty(),
            other_side: group.other_side.map(|it| it.id),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Removals,
    OtherSide,
    Waiting,
}

/// The users on one machine.
#[derive(Default)]
pub struct Taps {
    /// When each open question is to be answered.
    due: BTreeMap<(User, Topic), Micros>,
    looks: BTreeMap<User, Micros>,
    last: BTreeMap<GroupIndex, Micros>,
    /// How long a user takes to answer about a removal.
    hesitation: Micros,
}

impl Taps {
    pub fn new(hesitation_s: f64) -> Taps {
        Taps { hesitation: (hesitation_s * SECOND as f64) as Micros, ..Taps::default() }
    }

    /// Those whom a user who sees these questions lets stay now.
    pub(super) fn staying<'a>(
        &mut self,
        now: Micros,
        user: User,
        asked: &'a Questions,
    ) -> &'a [PersonId] {
        let due = self.due.remove(&(user, Topic::Removals)).unwrap_or(now + self.hesitation);
        if now >= due || asked.removals.is_empty() {
            return &asked.removals;
        }
        self.due.insert((user, Topic::Removals), due);
        self.look_by(due, user);
        &[]
    }

    /// People may have begun to wait at this node.
    pub fn expect(&mut self, now: Micros, user: User) {
        let due = *self.due.entry((user, Topic::Waiting)).or_insert(now + PATIENCE);
        self.look_by(due, user);
    }

    pub fn look_by(&mut self, at: Micros, user: User) {
        self.looks.entry(user).and_modify(|look| *look = at.min(*look)).or_insert(at);
    }

    pub fn next_look(&self) -> Micros {
        self.looks.values().copied().min().unwrap_or(Micros::MAX)
    }

    /// Those who look now.
    pub fn take_due(&mut self, now: Micros) -> Vec<User> {
        self.looks.extract_if(.., |_, at| *at <= now).map(|(user, _)| user).collect()
    }

    /// What a user who sees these questions does now. After an answer they must look again.
    pub(super) fn answer(&mut self, now: Micros, user: User, asked: Questions) -> Option<Intent> {
        let turn = self.last.get(&user.1).filter(|_| !asked.is_held_up).map_or(0, |at| at + GAP);
        let tap = (!asked.waiting.is_empty()).then_some(Intent::Tap(asked.waiting));
        let take = asked.other_side.map(Intent::Take);
        for (topic, yes, turn) in [(Topic::OtherSide, take, 0), (Topic::Waiting, tap, turn)] {
            let due = self.due.remove(&(user, topic)).unwrap_or(now + PATIENCE).max(turn);
            if yes.is_some() && now >= due {
                self.last.insert(user.1, now);
                return yes;
            } else if yes.is_some() {
                self.due.insert((user, topic), due);
                self.look_by(due, user);
            }
        }
        None
    }

    /// Whether nobody has yet to look, and the last answer has had this long to take effect.
    pub fn are_over(&self, now: Micros, wait: Micros) -> bool {
        self.looks.is_empty() && self.last.values().all(|&at| now >= at + wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When two users who are asked at 0 s answer, in seconds.
    fn answers(asked: impl Fn() -> Questions) -> Vec<Micros> {
        let (mut taps, mut times) = (Taps::default(), Vec::new());
        (0..2).for_each(|node| taps.look_by(0, (node, 0)));
        while let Some(now) = Some(taps.next_look()).filter(|&it| it < Micros::MAX) {
            for user in taps.take_due(now) {
                times.extend(taps.answer(now, user, asked()).map(|_| now / SECOND));
            }
        }
        times
    }

    #[test]
    fn users_answer_only_what_is_asked_five_seconds_later_and_take_turns_if_nothing_waits() {
        let guests = || Questions { waiting: vec![PersonId::default()], ..Questions::default() };
        let ledger = || Questions { other_side: Some(UpdateId::default()), ..Questions::default() };
        assert_eq!(answers(Questions::default), [0; 0]);
        assert_eq!(answers(guests), [5, 7]);
        assert_eq!(answers(|| Questions { is_held_up: true, ..guests() }), [5, 5]);
        assert_eq!(answers(ledger), [5, 5]);
    }
}
