//! One group's facts, read in the terms that the promises use: who had a seat, who could reach
//! whom, who agreed with whom, and what is owed.

mod addresses;
mod calm;
mod camps;
mod debts;
mod lives;
mod questions;
mod reach;
mod seats;

use addresses::{Addresses, Islands};
pub use calm::Calm;
pub use camps::{Camp, Camps};
pub use debts::{Debt, Repaid};
pub use lives::NewLife;
pub use reach::{Reach, Span};
pub use seats::{Seats, most_common};

use std::collections::BTreeSet;

use crate::{
    facts::{Facts, GroupFacts, Moment},
    history::{Group, Micros, Node, Phase},
};

pub struct Case<'a> {
    pub run: &'a Facts,
    pub number: Group,
    pub group: &'a GroupFacts,
    /// Everyone who was ever in it or invited.
    pub people: BTreeSet<Node>,
    pub seats: Seats<'a>,
    pub reach: Reach<'a>,
    /// When the drain ended, or the present if it has not.
    pub end: Micros,
}

impl<'a> Case<'a> {
    /// Every group of a run, one at a time.
    pub fn all(run: &'a Facts) -> impl Iterator<Item = Case<'a>> {
        run.groups.keys().map(move |&number| Case::of(run, number))
    }

    /// One of them.
    pub fn of(run: &'a Facts, number: Group) -> Case<'a> {
        let (group, end) = (&run.groups[&number], run.began(Phase::End));
        let seats = Seats::new(group, end);
        let people = group.people();
        let reach = Reach::new(run, number, &people, &seats);
        Case { run, number, group, people, seats, reach, end }
    }

    pub fn is_running(&self, node: Node, at: Micros) -> bool {
        self.run.mesh.at(at).is_running(node)
    }

    /// `from`, and each later time up to `to` at which some node's view of the group changed.
    pub fn changes(&self, from: Micros, to: Micros) -> Vec<Micros> {
        let views = self.group.logs.values().flat_map(|log| log.views_from(from));
        let later = views.map(|view| view.since).filter(|&at| from < at && at <= to);
        let mut times: Vec<Micros> = later.chain([from]).collect();
        times.sort_unstable();
        times.dedup();
        times
    }

    /// A time, for the text of a violation.
    pub fn time(&self, at: Micros) -> String {
        format!("{:.3} s", self.run.seconds(at))
    }

    /// A place in the history, for the text of a violation.
    pub fn place(&self, moment: Moment) -> String {
        format!("{} (line {})", self.time(moment.at), moment.line)
    }
}
