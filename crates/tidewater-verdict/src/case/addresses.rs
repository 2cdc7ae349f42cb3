//! Who can know whose address in a group, and who is kept apart for want of one.
//!
//! Nodes are never told anyone's new address. One knows another's if it has kept its disk, and the
//! other its address, since they were last in reach for ten seconds or since it was handed a card.
//! Nearly all pairs do, so only those that don't are kept.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    facts::{Loss, Period, Roster},
    history::{Micros, Node},
    limits::SETTLE_US,
};

/// What a group's people know of each other at one time.
pub struct Addresses {
    /// The first members, and all who have been invited so far.
    people: Vec<Node>,
    /// Each `(a, b)` of which `a` lacks the address of `b`, and since when the two are in reach.
    lacking: FxHashMap<(Node, Node), Option<Micros>>,
}

/// How the running nodes hang together, once links between strangers are left out.
#[derive(PartialEq, Eq)]
pub struct Islands {
    /// The island of each member, and those that anyone else has a link to. One of its members
    /// gives an island its name.
    shores: FxHashMap<Node, Vec<Node>>,
    /// The links between nodes that are not members, in both orders.
    outside: FxHashSet<(Node, Node)>,
}

impl Addresses {
    /// After set-up, the first members all know each other.
    pub fn new(first_members: &Roster) -> Addresses {
        Addresses { people: first_members.iter().collect(), lacking: FxHashMap::default() }
    }

    pub fn are_all_known(&self) -> bool {
        self.lacking.is_empty()
    }

    /// Someone who is new to the group knows nobody in it, and nobody knows them.
    pub fn invite(&mut self, person: Node) {
        if !self.people.contains(&person) {
            self.people.push(person);
            self.lose(person, Loss::Disk);
            self.lose(person, Loss::Address);
        }
    }

    pub fn hand_card(&mut self, holder: Node, of: Node) {
        self.lacking.remove(&(holder, of));
    }

    pub fn lose(&mut self, node: Node, loss: Loss) {
        if !self.people.contains(&node) {
            return;
        }
        let pair = |&other: &Node| match loss {
            Loss::Disk => ((node, other), None),
            Loss::Address => ((other, node), None),
        };
        self.lacking.extend(self.people.iter().filter(|&&other| other != node).map(pair));
    }

    /// Takes note of who is in reach from `now` on.
    pub fn meet(&mut self, now: Micros, are_in_reach: impl Fn(Node, Node) -> bool) {
        for (&(a, b), since) in &mut self.lacking {
            *since = are_in_reach(a, b).then(|| since.unwrap_or(now));
        }
    }

    /// Those who have had their ten seconds by `now` know each other. That puts nobody new in
    /// reach, so it can wait until something else happens.
    pub fn learn(&mut self, now: Micros) {
        self.lacking.retain(|_, since| since.is_none_or(|since| now < since + SETTLE_US));
    }

    /// None if it is plain that nobody is kept apart.
    pub fn islands(&self, period: &Period, is_member: impl Fn(Node) -> bool) -> Option<Islands> {
        self.lacking.keys().find(|&&(a, b)| self.are_strangers(a, b))?;
        let is_link = |a, b| period.are_linked(a, b) && !self.are_strangers(a, b);
        let running = self.people.iter().copied().filter(|&node| period.is_running(node));
        let (mut members, others): (Vec<Node>, Vec<Node>) = running.partition(|&n| is_member(n));
        let mut shores: FxHashMap<_, _> = others.iter().map(|&node| (node, Vec::new())).collect();
        while let Some(first) = members.pop() {
            let (mut island, mut searched) = (vec![first], 0);
            while let Some(&node) = island.get(searched) {
                island.extend(members.extract_if(.., |&mut other| is_link(node, other)));
                searched += 1;
            }
            let near = others.iter().filter(|&&other| island.iter().any(|&n| is_link(n, other)));
            for &node in island.iter().chain(near) {
                shores.entry(node).or_default().push(first);
            }
        }
        let mut all = shores.values();
        if all.next().is_none_or(|first| !first.is_empty() && all.all(|shore| shore == first)) {
            return None;
        }
        let pairs = others.iter().flat_map(|&a| others.iter().map(move |&b| (a, b)));
        let outside = pairs.filter(|&(a, b)| !share_one(&shores[&a], &shores[&b]) && is_link(a, b));
        Some(Islands { outside: outside.collect(), shores })
    }

    fn are_strangers(&self, a: Node, b: Node) -> bool {
        self.lacking.contains_key(&(a, b)) && self.lacking.contains_key(&(b, a))
    }
}

impl Islands {
    /// Whether two running nodes have no way to each other. That is never so of someone who has
    /// yet to be invited, or a joiner's first messages would be timed as backlog.
    pub fn part(&self, a: Node, b: Node) -> bool {
        let shores = self.shores.get(&a).zip(self.shores.get(&b));
        shores.is_some_and(|(ours, theirs)| !share_one(ours, theirs))
            && !self.outside.contains(&(a, b))
    }

    /// The island that a running member is on.
    pub fn of(&self, member: Node) -> Option<Node> {
        self.shores.get(&member)?.first().copied()
    }
}

fn share_one(ours: &[Node], theirs: &[Node]) -> bool {
    ours.iter().any(|island| theirs.contains(island))
}
