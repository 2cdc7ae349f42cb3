//! What a node that has lost its disk can be expected to find out from the others.

use std::collections::BTreeSet;

use super::{Case, Span};
use crate::{
    facts::{CallFacts, Life},
    history::{Command, Micros, Node, SeatState},
    limits::SETTLE_US,
};

/// One life of a node, after a wipe or a restore.
pub struct NewLife<'a> {
    case: &'a Case<'a>,
    pub node: Node,
    life: Life,
    pub first_ran: Micros,
}

impl Case<'_> {
    pub fn new_life(&self, node: Node, life: Life) -> NewLife<'_> {
        let born = self.run.node(node).born(life);
        let first_ran = self.run.mesh.next_start(node, born).unwrap_or(born);
        NewLife { case: self, node, life, first_ran }
    }

    /// How many times a life has passed someone over.
    pub fn passed_over(&self) -> usize {
        let passes = self.group.passes.iter().filter_map(|call| match call.command {
            Command::PassOver(person) => Some((call.node, call.life, person)),
            _ => None,
        });
        passes.collect::<BTreeSet<_>>().len()
    }

    /// Whether a node's disk had someone as a member, or any word of the seat that they then had.
    fn has_heard_of(&self, node: Node, person: Node, at: Micros) -> bool {
        let life = self.run.node(node).life_at(at);
        let mut reports = self.group.reports_on(person).iter();
        let last = reports.rfind(|it| (it.reporter, it.life) == (node, life) && it.said.at <= at);
        let epoch = self.group.view(node, at).epoch.and_then(|id| self.group.epochs.get(id));
        epoch.is_some_and(|epoch| epoch.roster.lists(person))
            || last.is_some_and(|last| {
                last.state == SeatState::Standing
                    || last.generation >= self.seats.generation(person, at)
            })
    }
}

impl NewLife<'_> {
    /// Whether news that another node has had during this time must have come: it has been in reach
    /// ever since this life first ran, which the send gate must wait out, or else for ten seconds.
    pub fn had_time_with(&self, other: Node, (since, until): (Micros, Micros), by: Micros) -> bool {
        let (reach, during) = (&self.case.reach, since.max(self.first_ran)..until);
        let is_in_reach = |span: &Span| span.joins(self.node, other);
        reach.longest(during.clone(), is_in_reach) >= SETTLE_US
            || during == (self.first_ran..by) && reach.first_break(during, is_in_reach).is_none()
    }

    /// Whether it had to hear this member before it sealed at this time, in reach or not.
    pub fn must_hear(&self, member: Node, by: Micros) -> bool {
        self.knows_of(member, by) && !self.has_passed_over(member, by)
    }

    /// Whether its own disk has heard of someone, or that of a member who has had time to say so.
    fn knows_of(&self, person: Node, by: Micros) -> bool {
        let case = self.case;
        let has_said = |other, since| {
            case.has_heard_of(other, person, since) && self.had_time_with(other, (since, by), by)
        };
        let lately = by.saturating_sub(SETTLE_US).max(self.first_ran);
        case.has_heard_of(self.node, person, by)
            || case.seats.members(by).filter(|&other| other != self.node).any(|other| {
                let lives = case.run.node(other);
                lives.life_at(self.first_ran) == lives.life_at(by)
                    && has_said(other, self.first_ran)
                    || lives.life_at(lately) == lives.life_at(by) && has_said(other, lately)
            })
    }

    /// The drill may not pass over someone who is in reach, so that would excuse nothing.
    fn has_passed_over(&self, person: Node, by: Micros) -> bool {
        self.case.group.passes.iter().any(|&CallFacts { node, life, command, made, .. }| {
            (node, life, command) == (self.node, self.life, Command::PassOver(person))
                && made.at <= by
                && !self.case.reach.at(made.at).joins(node, person)
        })
    }
}
