//! The last part of set-up: founders invite, until all first members of each group agree.

use rustc_hash::FxHashMap;
use tidewater_core::api::EpochEntry;
use tidewater_verdict::history::Id;

use crate::{GroupIndex, NodeIndex, plan::PlannedGroup};

/// How far the groups have formed.
pub(super) struct Forming {
    groups: Vec<Group>,
    /// The groups before this one have been invited.
    invited: usize,
    agreed: usize,
    /// The seats of groups that are invited and don't agree yet.
    seats_in_flight: usize,
    /// Thousands of joins at once would measure nothing but the machine's memory.
    most_seats_in_flight: usize,
    roster_sizes: FxHashMap<(NodeIndex, GroupIndex), usize>,
}

struct Group {
    size: usize,
    /// The epoch of each member that has reached a full roster.
    epochs: FxHashMap<NodeIndex, Id>,
    agreed: bool,
}

impl Forming {
    pub fn new(nodes: NodeIndex, groups: &[PlannedGroup]) -> Forming {
        let unformed = |group: &PlannedGroup| Group {
            size: group.members.len(),
            epochs: FxHashMap::default(),
            agreed: false,
        };
        Forming {
            groups: groups.iter().map(unformed).collect(),
            invited: 0,
            agreed: 0,
            seats_in_flight: 0,
            most_seats_in_flight: 500 + nodes as usize / 2,
            roster_sizes: FxHashMap::default(),
        }
    }

    /// The next group whose founder should invite, if there is room for it now.
    pub fn next_to_invite(&mut self) -> Option<GroupIndex> {
        let group = self.groups.get(self.invited)?;
        let seats = if group.agreed { 0 } else { group.size };
        if self.seats_in_flight + seats > self.most_seats_in_flight {
            return None;
        }
        self.seats_in_flight += seats;
        self.invited += 1;
        Some(self.invited as GroupIndex - 1)
    }

    /// Follows one of this machine's nodes into an epoch, and says whether its roster is full.
    pub fn enter(&mut self, node: NodeIndex, group: GroupIndex, epoch: &EpochEntry) -> bool {
        let size = self.roster_sizes.entry((node, group)).or_default();
        *size = (*size + epoch.added.len()).saturating_sub(epoch.removed.len());
        *size == self.groups[group as usize].size
    }

    /// Notes that a node on any machine is in an epoch with a full roster.
    pub fn note_full(&mut self, node: NodeIndex, index: GroupIndex, epoch: Id) {
        let group = &mut self.groups[index as usize];
        group.epochs.insert(node, epoch);
        let agree = group.epochs.len() == group.size && group.epochs.values().all(|e| *e == epoch);
        if agree && !group.agreed {
            group.agreed = true;
            self.agreed += 1;
            if (index as usize) < self.invited {
                self.seats_in_flight -= group.size;
            }
        }
    }

    pub fn agreed(&self) -> usize {
        self.agreed
    }

    /// What set-up is waiting for, or none if all groups agree.
    pub fn straggler(&self) -> Option<String> {
        let (index, group) = self.groups.iter().enumerate().find(|(_, group)| !group.agreed)?;
        let (full, size) = (group.epochs.len(), group.size);
        Some(format!(
            "group {index} does not agree; {full} of its {size} members have a full roster"
        ))
    }
}
