//! When the drill's users look at a group's waiting list, and which of them answers.

use std::collections::BTreeMap;

use crate::{
    GroupIndex, NodeIndex,
    time::{Micros, SECOND},
};

/// How long a user takes to answer.
const PATIENCE: Micros = 5 * SECOND;
/// People do not all answer in one instant, and the first answer serves all who hear of it.
const GAP: Micros = 2 * SECOND;

/// The users on one machine.
#[derive(Default)]
pub struct Taps {
    looks: BTreeMap<(NodeIndex, GroupIndex), Micros>,
    last: BTreeMap<GroupIndex, Micros>,
}

impl Taps {
    /// This node may have begun to ask.
    pub fn expect(&mut self, now: Micros, user: (NodeIndex, GroupIndex)) {
        self.looks.entry(user).or_insert(now + PATIENCE);
    }

    /// Those who look now.
    pub fn take_due(&mut self, now: Micros) -> Vec<(NodeIndex, GroupIndex)> {
        self.looks.extract_if(.., |_, at| *at <= now).map(|(user, _)| user).collect()
    }

    /// Whether a user who has found people waiting taps now. If not, they look again soon.
    pub fn take_turn(&mut self, now: Micros, user @ (_, group): (NodeIndex, GroupIndex)) -> bool {
        let next = self.last.get(&group).map_or(0, |at| at + GAP);
        match now >= next {
            true => _ = self.last.insert(group, now),
            false => _ = self.looks.insert(user, next),
        }
        now >= next
    }

    /// Whether nobody has yet to look, and the last tap has had this long to take effect.
    pub fn are_over(&self, now: Micros, wait: Micros) -> bool {
        self.looks.is_empty() && self.last.values().all(|&at| now >= at + wait)
    }
}
