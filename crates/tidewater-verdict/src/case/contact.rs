//! Who lost touch for good, because of moves.
//!
//! Nodes are never told anyone's new address. So a link is of no use to two nodes if neither can
//! have the other's: one moved and also lost its disk, or both moved while apart. Every doubt here
//! is settled towards *in touch*, so that as little as possible is excused.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use crate::{
    facts::{Facts, GroupFacts, View},
    history::{Micros, Node, UpdateKind},
    limits::SETTLE_US,
};

/// A group's nodes, in sets that nobody has an address across.
#[derive(Default)]
pub struct Islands {
    /// The last move or loss of a disk among them.
    pub since: Micros,
    /// Each node's island, named by one of its nodes. Empty if nobody moved.
    island_of: BTreeMap<Node, Node>,
}

impl Islands {
    pub fn new(run: &Facts, group: &GroupFacts, end: Micros) -> Islands {
        let everyone = group.logs.keys().chain(group.seat_reports.keys()).copied();
        let nodes: BTreeSet<Node> = everyone.filter(|&n| !run.node(n).is_destroyed()).collect();
        if nodes.iter().all(|&node| run.node(node).moved.is_none()) {
            return Islands::default();
        }
        let mut island_of: BTreeMap<Node, Node> = nodes.iter().map(|&node| (node, node)).collect();
        // Those that never moved come first: they are cheap to look up, and join nearly everyone.
        let mut sought: Vec<Node> = nodes.iter().copied().collect();
        sought.sort_by_key(|&node| run.node(node).moved);
        for sought in sought {
            for &seeker in nodes.iter().filter(|&&node| knows_of(group.view(node, end))) {
                let (a, b) = (island_of[&seeker], island_of[&sought]);
                if a != b && has_address(run, seeker, sought, end) {
                    island_of.values_mut().filter(|island| **island == a).for_each(|i| *i = b);
                }
            }
        }
        let facts = nodes.iter().map(|&node| run.node(node));
        let since = facts.map(|node| node.born(node.life()).max(node.moved.unwrap_or(0))).max();
        Islands { since: since.unwrap_or(0), island_of }
    }

    pub fn part(&self, a: Node, b: Node) -> bool {
        self.island_of.get(&a).zip(self.island_of.get(&b)).is_some_and(|(a, b)| a != b)
    }
}

fn knows_of(view: View) -> bool {
    view.standing.is_some()
}

/// Whether the disk that `seeker` ends with could have the address that `sought` ends at.
fn has_address(run: &Facts, seeker: Node, sought: Node, end: Micros) -> bool {
    let Some(moved) = run.node(sought).moved else { return true };
    let life = run.node(seeker).life();
    let mut shared = run.groups.values().filter(|group| group.logs.contains_key(&seeker));
    shared.any(|group| {
        let was_given_card = group.updates.iter().any(|update| {
            (update.starter, update.life, update.kind) == (seeker, life, UpdateKind::Join(sought))
                && update.started.at > moved
        });
        let has_heard = group.messages.iter().any(|message| {
            let since_move =
                message.call.is_some_and(|call| call.node == sought && call.made.at >= moved);
            since_move && message.showings.iter().any(|s| (s.reader, s.life) == (seeker, life))
        });
        was_given_card || has_heard || could_have_called(run, group, sought, seeker, moved..end)
    })
}

/// Whether a node that moved had ten seconds in which it knew of the group and had a link to
/// `callee`, who had not moved yet and has kept its disk since.
fn could_have_called(
    run: &Facts,
    group: &GroupFacts,
    caller: Node,
    callee: Node,
    during: Range<Micros>,
) -> bool {
    let facts = run.node(callee);
    let from = during.start.max(facts.born(facts.life()));
    let until = during.end.min(facts.moved.unwrap_or(Micros::MAX));
    let periods = run.mesh.periods();
    let mut stretch = 0;
    periods.iter().enumerate().any(|(index, period)| {
        let next = periods.get(index + 1).map_or(until, |next| next.from.min(until));
        let start = period.from.max(from);
        let could = period.is_running(caller)
            && period.is_running(callee)
            && period.links()[period.class(caller)][period.class(callee)]
            && knows_of(group.view(caller, start));
        stretch = if could { stretch + next.saturating_sub(start) } else { 0 };
        stretch >= SETTLE_US
    })
}
