//! The tree that rumours travel on within a place.
//!
//! It is a trie of the members' keys, in which each subtree's least member stands for it. So all who
//! agree on the members draw the same tree without a word, and a member who comes or goes changes
//! only its own edges. A key begins with its member's subnet, so one edge enters each.

use crate::{ids::PersonId, tuning};

/// The parent of `me`, if it has one, and then its children, largest subtree first.
pub fn neighbours(me: PersonId, mut members: Vec<(u64, PersonId)>) -> Vec<PersonId> {
    members.sort_unstable();
    let (mut subtree, mut parent, mut children) = (&members[..], None, Vec::new());
    for shift in (0..u64::BITS).step_by(tuning::TREE_BITS).rev() {
        let Some(&(_, top)) = subtree.first() else { break };
        let mut branches = subtree.chunk_by(|a, b| a.0 >> shift == b.0 >> shift);
        if top == me {
            children.extend(branches.clone().skip(1).map(|branch| branch[0].1));
        } else {
            parent = Some(top);
        }
        subtree = branches.find(|branch| branch.iter().any(|&(_, it)| it == me)).unwrap_or(&[]);
    }
    parent.into_iter().chain(children).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    fn members(count: u32) -> Vec<(u64, PersonId)> {
        let people = (0..count).map(|number| PersonId(codec::hash("test", &number)));
        people.map(|it| (u64::from_be_bytes(codec::prefix(&it.0)), it)).collect()
    }

    #[test]
    fn both_ends_see_each_edge_and_the_edges_join_everyone_in_a_few_steps() {
        let members = members(500);
        let (mut reached, mut steps) = (vec![members.iter().min().unwrap().1], 0);
        let mut front = reached.clone();
        while !front.is_empty() {
            let mut next = Vec::new();
            for from in front {
                let near = neighbours(from, members.clone());
                assert!(near.len() < 20);
                assert!(near.iter().all(|&it| neighbours(it, members.clone()).contains(&from)));
                next.extend(near.into_iter().filter(|it| !reached.contains(it)));
            }
            reached.extend(&next);
            (front, steps) = (next, steps + 1);
        }
        assert!(reached.len() == 500 && steps <= 8, "{} in {steps}", reached.len());
    }

    #[test]
    fn one_member_more_changes_few_others_edges() {
        let (before, after) = (members(200), members(201));
        let has_changed = |&&(_, it): &&(u64, PersonId)| {
            neighbours(it, before.clone()) != neighbours(it, after.clone())
        };
        assert!(before.iter().filter(has_changed).count() < 16);
    }
}
