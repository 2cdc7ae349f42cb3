//! Who could reach whom in a group: two running nodes that two-way links join, directly or
//! through the group's running members.

use std::{ops::Range, rc::Rc};

use super::{Islands, Seats};
use crate::{
    facts::{Mesh, Period},
    history::{Micros, Node},
};

pub struct Reach<'a> {
    /// In order of time. The last goes on for ever.
    spans: Vec<Span<'a>>,
}

/// A stretch of time in which reach did not change.
pub struct Span<'a> {
    from: Micros,
    period: &'a Period,
    /// For each two classes of node, whether a path joins them.
    paths: Vec<Vec<bool>>,
    /// Who has lost touch for good by now.
    islands: Option<Rc<Islands>>,
}

impl Span<'_> {
    pub fn joins(&self, a: Node, b: Node) -> bool {
        self.period.is_running(a) && self.period.is_running(b) && self.has_path(a, b)
    }

    /// Whether the two would be in reach if both were running.
    pub fn has_path(&self, a: Node, b: Node) -> bool {
        let in_touch = || self.islands.as_ref().is_none_or(|islands| !islands.part(a, b));
        a == b || (self.paths[self.period.class(a)][self.period.class(b)] && in_touch())
    }
}

impl<'a> Reach<'a> {
    /// What the drill does after `end`, such as stopping the nodes, is no part of the run.
    pub fn new(mesh: &'a Mesh, seats: &Seats, islands: Islands, end: Micros) -> Reach<'a> {
        let periods = &mesh.periods()[..mesh.periods().partition_point(|p| p.from <= end)];
        let seat_changes = seats.changes();
        let islands = Rc::new(islands);
        let mut spans: Vec<Span> = Vec::new();
        for (index, period) in periods.iter().enumerate() {
            let until = periods.get(index + 1).map_or(end, |next| next.from);
            let from = period.from;
            let islands = (from >= islands.since).then(|| islands.clone());
            let span = |from, paths| Span { from, period, paths, islands: islands.clone() };
            spans.push(span(from, paths(period, seats, from)));
            if period.links().len() == 1 {
                continue;
            }
            for &from in seat_changes.iter().filter(|&&at| from < at && at < until) {
                let paths = paths(period, seats, from);
                if spans.last().is_some_and(|last| last.paths != paths) {
                    spans.push(span(from, paths));
                }
            }
        }
        Reach { spans }
    }

    pub fn at(&self, at: Micros) -> &Span<'a> {
        &self.spans[self.index(at)]
    }

    /// How much of `during` passed while `holds` was true.
    pub fn time_while(&self, during: Range<Micros>, holds: impl Fn(&Span) -> bool) -> Micros {
        self.pieces(during).filter(|(_, span)| holds(span)).map(|(at, _)| at.end - at.start).sum()
    }

    /// The first time in `during`, its end included, at which `holds` was false.
    pub fn first_break(
        &self,
        during: Range<Micros>,
        holds: impl Fn(&Span) -> bool,
    ) -> Option<Micros> {
        self.pieces(during).find(|(_, span)| !holds(span)).map(|(at, _)| at.start)
    }

    /// The longest that `holds` was true without a break.
    pub fn longest(&self, during: Range<Micros>, holds: impl Fn(&Span) -> bool) -> Micros {
        let stretches = self.pieces(during).scan(0, |stretch, (at, span)| {
            *stretch = if holds(span) { *stretch + at.end - at.start } else { 0 };
            Some(*stretch)
        });
        stretches.max().unwrap_or(0)
    }

    fn pieces(&self, during: Range<Micros>) -> impl Iterator<Item = (Range<Micros>, &Span<'a>)> {
        let Range { start, end } = during;
        let end = end.max(start);
        (self.index(start)..=self.index(end)).map(move |index| {
            let until = self.spans.get(index + 1).map_or(end, |next| next.from.min(end));
            (self.spans[index].from.max(start)..until, &self.spans[index])
        })
    }

    fn index(&self, at: Micros) -> usize {
        self.spans.partition_point(|span| span.from <= at) - 1
    }
}

/// Closes the links over the classes that have a running member to forward (Warshall's algorithm).
fn paths(period: &Period, seats: &Seats, at: Micros) -> Vec<Vec<bool>> {
    let mut paths = period.links().to_vec();
    let mut forwards = vec![false; paths.len()];
    for member in seats.members(at).filter(|&member| period.is_running(member)) {
        forwards[period.class(member)] = true;
    }
    for via in (0..paths.len()).filter(|&class| forwards[class]) {
        let onward = paths[via].clone();
        for row in paths.iter_mut().filter(|row| row[via]) {
            row.iter_mut().zip(&onward).for_each(|(path, onward)| *path |= onward);
        }
    }
    paths
}
