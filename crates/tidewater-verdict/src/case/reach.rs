//! Who could reach whom in a group: two running nodes that two-way links join, directly or
//! through the group's running members. A link is of no use to two nodes if neither can know the
//! other's [address](super::addresses).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rustc_hash::FxHashSet;

use super::{Addresses, Islands, Seats};
use crate::{
    facts::{Card, Facts, Moment, Period},
    history::{Group, Micros, Node, Phase},
    limits::SETTLE_US,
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
    /// Who is apart all the same, for want of an address.
    islands: Option<Islands>,
}

/// Something that may change a group's reach.
enum Change<'a> {
    Mesh(&'a Period),
    Card(Node, Card),
    Seats,
}

impl Span<'_> {
    pub fn joins(&self, a: Node, b: Node) -> bool {
        self.period.is_running(a) && self.period.is_running(b) && self.has_path(a, b)
    }

    /// Whether they may be in touch, even if neither need know the other's address.
    pub fn may_join(&self, a: Node, b: Node) -> bool {
        let Span { period, paths, .. } = self;
        period.is_running(a) && period.is_running(b) && paths[period.class(a)][period.class(b)]
    }

    /// Whether the two would be in reach if both were running.
    pub fn has_path(&self, a: Node, b: Node) -> bool {
        let in_touch = || self.islands.as_ref().is_none_or(|islands| !islands.part(a, b));
        a == b || (self.paths[self.period.class(a)][self.period.class(b)] && in_touch())
    }
}

impl<'a> Reach<'a> {
    pub fn new(run: &'a Facts, group: Group, people: &BTreeSet<Node>, seats: &Seats) -> Reach<'a> {
        let mut addresses = Addresses::new(&run.groups[&group].first_members);
        let mut period = &run.mesh.periods()[0];
        let mut spans: Vec<Span> = Vec::new();
        for (Moment { at: from, .. }, change) in changes(run, people, seats) {
            addresses.learn(from);
            match change {
                Change::Mesh(next) => {
                    period = next;
                    period.losses().for_each(|(node, loss)| addresses.lose(node, loss));
                }
                Change::Card(holder, card) => {
                    if card.group == group {
                        addresses.invite(card.of);
                    }
                    addresses.hand_card(holder, card.of);
                }
                Change::Seats if period.links().len() == 1 && addresses.are_all_known() => continue,
                Change::Seats => {}
            }
            let islands = addresses.islands(period, |node| seats.is_member(node, from));
            let span = Span { from, period, paths: paths(period, seats, from), islands };
            addresses.meet(from, |a, b| span.joins(a, b));
            let is_same = |last: &Span| last.paths == span.paths && last.islands == span.islands;
            if matches!(change, Change::Mesh(_)) || !spans.last().is_some_and(is_same) {
                spans.push(span);
            }
        }
        Reach { spans }
    }

    /// How many pairs of running members were kept apart, for a time, only for want of an address.
    pub fn waived(&self, seats: &Seats, end: Micros) -> usize {
        let mut pairs = FxHashSet::default();
        let lasting = self.pieces(0..end).filter(|(during, _)| !during.is_empty());
        for (Range { start, .. }, Span { period, paths, islands, .. }) in lasting {
            let Some(islands) = islands else { continue };
            let mut alike = BTreeMap::<_, Vec<Node>>::new();
            for member in seats.members(start) {
                let place = islands.of(member).map(|island| (island, period.class(member)));
                place.into_iter().for_each(|place| alike.entry(place).or_default().push(member));
            }
            for (&(island, class), ours) in &alike {
                let far = alike.range((island + 1, 0)..).filter(|(far, _)| paths[class][far.1]);
                for &a in far.flat_map(|(_, theirs)| theirs) {
                    pairs.extend(ours.iter().map(|&b| (a.min(b), a.max(b))));
                }
            }
        }
        pairs.len()
    }

    /// Makes it what it would have been if everyone had known every address, and says whether that
    /// may differ.
    pub fn forget_islands(&mut self) -> bool {
        self.spans.iter_mut().filter_map(|span| span.islands.take()).count() > 0
    }

    /// Each time at which reach may have changed.
    pub fn changes(&self) -> impl Iterator<Item = Micros> {
        self.spans.iter().map(|span| span.from)
    }

    /// Whether `holds` was true when `during` ended, or for ten seconds on end within it. An instant
    /// of reach is too short for any answer.
    pub fn gave_time(&self, during: Range<Micros>, holds: impl Fn(&Span) -> bool) -> bool {
        holds(self.at(during.end)) || self.longest(during, holds) >= SETTLE_US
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

/// In the history's order. What the drill does after the end, such as stopping the nodes, is no
/// part of the run.
fn changes<'a>(
    run: &'a Facts,
    people: &BTreeSet<Node>,
    seats: &Seats,
) -> Vec<(Moment, Change<'a>)> {
    let periods = run.mesh.periods().iter().filter(|period| period.concerns(people));
    let periods = periods.map(|period| (period.from, Change::Mesh(period)));
    let cards = people.iter().flat_map(|&holder| {
        let cards = run.node(holder).cards.iter().filter(|card| people.contains(&card.of));
        cards.map(move |&card| (card.handed, Change::Card(holder, card)))
    });
    let seats =
        seats.changes().into_iter().map(|at| (Moment { at, line: u64::MAX }, Change::Seats));
    let end = run.began(Phase::End);
    let mut changes: Vec<_> =
        periods.chain(cards).chain(seats).filter(|(moment, _)| moment.at <= end).collect();
    changes.sort_by_key(|&(moment, _)| moment);
    changes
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
