//! A group's epochs, and each node's way through them.

use std::{collections::BTreeMap, sync::Arc};

use super::{Life, Moment};
use crate::history::{Epoch, EpochId, Id, Micros, Node, Standing, Via};

/// An epoch's members, sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster(Arc<[Node]>);

impl Roster {
    pub fn lists(&self, node: Node) -> bool {
        self.0.binary_search(&node).is_ok()
    }

    pub fn iter(&self) -> impl Iterator<Item = Node> {
        self.0.iter().copied()
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<Node> for Roster {
    fn from_iter<I: IntoIterator<Item = Node>>(nodes: I) -> Roster {
        let mut nodes: Vec<Node> = nodes.into_iter().collect();
        nodes.sort();
        nodes.dedup();
        Roster(nodes.into())
    }
}

/// One node's account of an epoch.
#[derive(Clone)]
pub struct EpochFacts {
    pub id: EpochId,
    pub parent: Option<Id>,
    pub author: Node,
    pub key: Id,
    pub roster: Roster,
    pub reporter: Node,
    pub reported: Moment,
}

#[derive(Default)]
pub struct Epochs {
    /// The first account of each.
    known: BTreeMap<EpochId, EpochFacts>,
    /// Later accounts that differ from the first in roster or key.
    pub dissent: Vec<EpochFacts>,
    /// How many accounts there were.
    pub accounts: u64,
}

impl Epochs {
    pub fn get(&self, id: EpochId) -> Option<&EpochFacts> {
        self.known.get(&id)
    }

    /// All of them, lowest first.
    pub fn iter(&self) -> impl Iterator<Item = &EpochFacts> {
        self.known.values()
    }

    pub fn parent(&self, id: EpochId) -> Option<EpochId> {
        Some(EpochId(id.0.checked_sub(1)?, self.get(id)?.parent?))
    }

    /// An epoch and its ancestors, as far back as anyone has reported them.
    pub fn branch(&self, head: EpochId) -> impl Iterator<Item = EpochId> {
        std::iter::successors(Some(head), |&id| self.parent(id))
    }

    /// Whether `id` is known to be `ancestor` or to lie on top of it.
    pub fn descends(&self, id: EpochId, ancestor: EpochId) -> bool {
        self.branch(id).find(|id| id.0 <= ancestor.0) == Some(ancestor)
    }

    /// Files an account, and returns its roster: the first account's own, if they are equal.
    pub fn file(&mut self, account: EpochFacts) -> Roster {
        self.accounts += 1;
        let first = self.known.entry(account.id).or_insert_with(|| account.clone());
        if first.roster == account.roster && first.key == account.key {
            return first.roster.clone();
        }
        self.dissent.push(account.clone());
        account.roster
    }
}

/// How a group stood at one node, from `since` until its next view.
#[derive(Clone, Copy, Debug, Default)]
pub struct View {
    pub since: Micros,
    pub epoch: Option<EpochId>,
    /// None while the node knows nothing of the group.
    pub standing: Option<Standing>,
    /// How it entered the epoch, if that is what began this view.
    pub via: Option<Via>,
    /// The serial that the last epoch which it entered lists for its own leaf.
    pub leaf_serial: u64,
    /// Whether that entry was read again from a restored log, and not made just now.
    pub replayed: bool,
}

impl View {
    /// Its epoch, if the node takes itself for a member.
    pub fn claim(&self) -> Option<EpochId> {
        self.epoch.filter(|_| matches!(self.standing, Some(Standing::Member | Standing::Schism)))
    }

    /// Whether the node takes itself to have a seat, with or without an epoch.
    pub fn is_seated(&self) -> bool {
        self.standing.is_some() && !self.is_out()
    }

    pub fn is_out(&self) -> bool {
        self.standing == Some(Standing::Out)
    }
}

/// What one node has said of one group.
#[derive(Default)]
pub struct Log {
    pub views: Vec<View>,
    /// Indexes into the group's messages, in the order shown.
    pub inbox: Vec<(Life, u32)>,
    /// What the next epoch event's differences apply to.
    pub roster: Roster,
}

impl Log {
    pub fn view_at(&self, at: Micros) -> View {
        self.views_until(at).last().copied().unwrap_or_default()
    }

    pub fn views_until(&self, at: Micros) -> &[View] {
        &self.views[..self.views.partition_point(|view| view.since <= at)]
    }

    /// The view in force at this time, if there is one, and all later ones.
    pub fn views_from(&self, at: Micros) -> &[View] {
        &self.views[self.views_until(at).len().saturating_sub(1)..]
    }

    pub fn enter(
        &mut self,
        now: Moment,
        node: Node,
        entry: &Epoch,
        replayed: bool,
        epochs: &mut Epochs,
    ) {
        let kept = self.roster.iter().filter(|member| !entry.removed.contains(member));
        let roster = kept.chain(entry.added.iter().copied()).collect();
        let Epoch { id, parent, author, key, via, leaf_serial, .. } = *entry;
        let account = EpochFacts { id, parent, author, key, roster, reporter: node, reported: now };
        self.roster = epochs.file(account);
        let standing = match self.view_at(now.at).standing {
            None | Some(Standing::Joining) => Some(Standing::Member),
            other => other,
        };
        self.views.push(View {
            since: now.at,
            epoch: Some(id),
            standing,
            via: Some(via),
            leaf_serial,
            replayed,
        });
    }

    pub fn stand(&mut self, at: Micros, standing: Standing) {
        let View { epoch, leaf_serial, .. } = self.view_at(at);
        self.views.push(View {
            since: at,
            epoch,
            standing: Some(standing),
            leaf_serial,
            ..View::default()
        });
    }

    pub fn forget(&mut self, at: Micros) {
        self.roster = Roster::default();
        self.views.push(View { since: at, ..View::default() });
    }
}
