//! How a group stood at one instant: which nodes were in which epoch, and which of them count as
//! members.
//!
//! No node's word settles who is a member, since the nodes that disagree are the question. A
//! running node counts if it claims a seat or an epoch in its reach lists it, *unless* the history
//! has an ending for its newest seat and either the node itself or an epoch in its reach has taken
//! that in. So a removed node that has not heard yet is no member, and a joiner who has not is one.

use std::collections::BTreeMap;

use super::Case;
use crate::{
    facts::Roster,
    history::{EpochId, Micros, Node, Standing},
};

/// The running nodes that take themselves for members in one epoch.
pub struct Camp<'a> {
    pub epoch: EpochId,
    pub roster: &'a Roster,
    pub nodes: Vec<Node>,
}

pub struct Camps<'a, R> {
    case: &'a Case<'a>,
    at: Micros,
    in_reach: R,
    pub camps: Vec<Camp<'a>>,
    /// Pairs of camps, the lower first, where no one in either has a seat with the other.
    rivals: Vec<(usize, usize)>,
}

impl<'a, R: Fn(Node, Node) -> bool> Camps<'a, R> {
    /// `in_reach` is asked only about running nodes.
    pub fn new(case: &'a Case<'a>, at: Micros, in_reach: R) -> Self {
        let period = case.run.mesh.at(at);
        let mut by_epoch = BTreeMap::<EpochId, Vec<Node>>::new();
        for (&node, log) in case.group.logs.iter().filter(|&(&node, _)| period.is_running(node)) {
            if let Some(epoch) = log.view_at(at).claim() {
                by_epoch.entry(epoch).or_default().push(node);
            }
        }
        let camp = |(epoch, nodes)| {
            Some(Camp { epoch, roster: &case.group.epochs.get(epoch)?.roster, nodes })
        };
        let camps: Vec<Camp> = by_epoch.into_iter().filter_map(camp).collect();
        let pairs = (0..camps.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
        let mut this = Camps { case, at, in_reach, camps, rivals: Vec::new() };
        this.rivals = pairs.filter(|&(a, b)| this.have_parted(a, b)).collect();
        this
    }

    /// A camp's nodes that count as members.
    pub fn members(&self, camp: usize) -> impl Iterator<Item = Node> {
        self.camps[camp].nodes.iter().copied().filter(move |&node| !self.is_removed(node, camp))
    }

    /// Pairs of members in reach that report different epochs: one pair for each straggler.
    pub fn disagreements(&self) -> impl Iterator<Item = (Node, Node)> {
        let period = self.case.run.mesh.at(self.at);
        (0..self.camps.len()).flat_map(move |camp| {
            let listed = self.camps[camp].roster.iter().filter(move |&node| {
                period.is_running(node) && self.case.group.view(node, self.at).claim().is_none()
            });
            let below = (0..camp).filter(move |&other| !self.are_rivals(camp, other));
            let others = below.flat_map(|other| self.members(other));
            let stragglers = listed.filter(move |&node| !self.is_removed(node, camp)).chain(others);
            stragglers.filter_map(move |straggler| {
                let member = self.members(camp).find(|&node| (self.in_reach)(node, straggler))?;
                Some((member, straggler))
            })
        })
    }

    /// Whether all members in reach agree.
    pub fn are_at_peace(&self) -> bool {
        self.disagreements().chain(self.schisms()).next().is_none()
    }

    /// One node of each, for rival camps in reach of each other.
    pub fn schisms(&self) -> impl Iterator<Item = (Node, Node)> {
        self.rivals.iter().filter_map(|&(a, b)| {
            let (a, b) = (&self.camps[a], &self.camps[b]);
            Some((*a.nodes.iter().find(|&&node| self.reaches(b, node))?, b.nodes[0]))
        })
    }

    /// Whether no one in either camp has a seat with the other, and it is not merely that one of
    /// them is behind: each has removed someone in the other, or both call it a schism.
    fn have_parted(&self, a: usize, b: usize) -> bool {
        let (a, b) = (&self.camps[a], &self.camps[b]);
        let seats = |a: &Camp, b: &Camp| b.nodes.iter().any(|&node| a.roster.lists(node));
        let removed = |a: &Camp, b: &Camp| {
            let endings = |&node| self.case.seats.endings(node, self.at);
            b.nodes.iter().flat_map(endings).any(|ending| a.nodes.contains(&ending.reporter))
        };
        let declared = || self.reports_schism(a) && self.reports_schism(b);
        !seats(a, b) && !seats(b, a) && (declared() || (removed(a, b) && removed(b, a)))
    }

    fn is_removed(&self, node: Node, side: usize) -> bool {
        let lacks = |(other, camp): (usize, &Camp)| {
            !camp.roster.lists(node) && !self.are_rivals(side, other) && self.reaches(camp, node)
        };
        let taken_in = self.case.group.view(node, self.at).is_out()
            || self.camps.iter().enumerate().any(lacks);
        taken_in && self.case.seats.endings(node, self.at).next().is_some()
    }

    fn are_rivals(&self, a: usize, b: usize) -> bool {
        self.rivals.contains(&(a.min(b), a.max(b)))
    }

    fn reaches(&self, camp: &Camp, node: Node) -> bool {
        camp.nodes.iter().any(|&member| (self.in_reach)(member, node))
    }

    fn reports_schism(&self, camp: &Camp) -> bool {
        let standing = |&node| self.case.group.view(node, self.at).standing;
        camp.nodes.iter().map(standing).any(|standing| standing == Some(Standing::Schism))
    }
}

impl<'a> Case<'a> {
    /// The camps at one instant, with reach as it was then.
    pub fn camps(&'a self, at: Micros) -> Camps<'a, impl Fn(Node, Node) -> bool> {
        let reach = self.reach.at(at);
        Camps::new(self, at, move |a, b| reach.joins(a, b))
    }
}
