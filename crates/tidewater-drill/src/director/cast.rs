//! Who is running and who is a member, and so who is chosen to act.

use std::{cmp::Reverse, collections::BTreeSet};

use fastrand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    GroupIndex, NodeIndex,
    chance::{self, Weighted},
    plan::{PlannedGroup, Starter},
    scenario::NodeFault,
};

/// The state of a node's process. It follows from the scenario alone, so all machines know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Running,
    Paused,
    Stopped,
    Destroyed,
}

pub(super) struct Cast {
    states: Vec<State>,
    backed_up: FxHashSet<NodeIndex>,
    lost_disks: FxHashSet<NodeIndex>,
    sizes_at_set_up: Vec<usize>,
    /// For each group, the nodes that believe that they have a seat.
    members: Vec<BTreeSet<NodeIndex>>,
    /// The same for each node, largest group first.
    groups: Vec<BTreeSet<(Reverse<usize>, GroupIndex)>>,
    /// How often each node has acted for an event in a group.
    turns: FxHashMap<(usize, GroupIndex, NodeIndex), u32>,
}

impl Cast {
    pub fn new(nodes: NodeIndex, groups: &[PlannedGroup]) -> Cast {
        let mut cast = Cast {
            states: vec![State::Running; nodes as usize],
            backed_up: FxHashSet::default(),
            lost_disks: FxHashSet::default(),
            sizes_at_set_up: groups.iter().map(|group| group.members.len()).collect(),
            members: vec![BTreeSet::new(); groups.len()],
            groups: vec![BTreeSet::new(); nodes as usize],
            turns: FxHashMap::default(),
        };
        for (group, planned) in (0..).zip(groups) {
            planned.members.iter().for_each(|node| cast.seat(*node, group, true));
        }
        cast
    }

    pub fn state(&self, node: NodeIndex) -> State {
        self.states[node as usize]
    }

    /// Follows a fault, and says whether it does anything to a node in this state.
    pub fn suffer(&mut self, node: NodeIndex, fault: NodeFault) -> bool {
        let Some(state) = self.state_after(node, fault) else { return false };
        self.states[node as usize] = state;
        match fault {
            NodeFault::Backup => _ = self.backed_up.insert(node),
            NodeFault::Wipe | NodeFault::Restore => _ = self.lost_disks.insert(node),
            _ => {}
        }
        true
    }

    pub fn has_lost_disk(&self, node: NodeIndex) -> bool {
        self.lost_disks.contains(&node)
    }

    pub fn is_anyone_destroyed(&self) -> bool {
        self.states.contains(&State::Destroyed)
    }

    /// None if the fault would do nothing to the node.
    pub fn state_after(&self, node: NodeIndex, fault: NodeFault) -> Option<State> {
        use {NodeFault::*, State::*};
        Some(match (fault, self.state(node)) {
            (_, Destroyed) => return None,
            (Kill | PowerLoss, Running | Paused) | (Wipe | Move, _) => Stopped,
            (Restore, _) if self.backed_up.contains(&node) => Stopped,
            (Pause, Running) => Paused,
            (Resume, Paused) | (Start, Stopped) => Running,
            (Destroy, _) => Destroyed,
            (Backup | Roam { .. } | Clock(_), unchanged) => unchanged,
            (Kill | PowerLoss | Restore | Pause | Resume | Start, _) => return None,
        })
    }

    pub fn is_seated(&self, node: NodeIndex, group: GroupIndex) -> bool {
        self.members[group as usize].contains(&node)
    }

    pub fn seat(&mut self, node: NodeIndex, group: GroupIndex, seated: bool) {
        let ranked = (Reverse(self.sizes_at_set_up[group as usize]), group);
        if seated {
            self.members[group as usize].insert(node);
            self.groups[node as usize].insert(ranked);
        } else {
            self.members[group as usize].remove(&node);
            self.groups[node as usize].remove(&ranked);
        }
    }

    /// A node's groups, largest first.
    pub fn groups_of(&self, node: NodeIndex) -> Vec<GroupIndex> {
        self.groups[node as usize].iter().map(|(_, group)| *group).collect()
    }

    /// The group that a node's next message goes to, if it is running and has one.
    pub fn draw_group(&self, rng: &mut Rng, sender: NodeIndex, skew: f64) -> Option<GroupIndex> {
        let groups = self.groups_of(sender);
        let ranks = Weighted::new((0..groups.len()).map(|rank| chance::zipf(rank, skew)));
        (self.state(sender) == State::Running && !groups.is_empty())
            .then(|| groups[ranks.draw(rng)])
    }

    /// Each eligible node draws a lot that doesn't depend on who else is eligible, and the lowest
    /// wins. So two machines agree unless the very node that they differ about is the winner.
    pub fn draw_starter(&mut self, rng: &mut Rng, starter: &Starter) -> Option<NodeIndex> {
        let salt = rng.u64(..);
        let turn_of = |node| starter.event.map(|event| (event, starter.group, node));
        let eligible = self.members[starter.group as usize].iter().copied().filter(|node| {
            self.state(*node) == State::Running
                && starter.by.as_ref().is_none_or(|by| by.contains(*node))
        });
        let chosen = eligible.min_by_key(|node| {
            let turns = turn_of(*node).and_then(|turn| self.turns.get(&turn));
            (turns, chance::secret(salt, "lot", (*node).into()))
        })?;
        if let Some(turn) = turn_of(chosen) {
            *self.turns.entry(turn).or_default() += 1;
        }
        Some(chosen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cast() -> Cast {
        Cast::new(8, &[PlannedGroup { name: "ops".into(), members: (0..6).collect() }])
    }

    #[test]
    fn an_events_starters_are_running_members_and_all_different_while_there_are_enough() {
        let (mut cast, rng) = (cast(), &mut Rng::with_seed(1));
        cast.suffer(2, NodeFault::Pause);
        let starter = Starter { group: 0, by: Some((1..8).into()), event: Some(0) };
        for _round in 0..2 {
            let chosen: BTreeSet<_> =
                (0..4).filter_map(|_| cast.draw_starter(rng, &starter)).collect();
            assert_eq!(chosen, BTreeSet::from([1, 3, 4, 5]));
        }
    }

    #[test]
    fn a_destroyed_node_stays_gone() {
        let mut cast = cast();
        assert!(cast.suffer(0, NodeFault::Destroy));
        assert!(!cast.suffer(0, NodeFault::Start) && !cast.suffer(0, NodeFault::Move));
    }
}
