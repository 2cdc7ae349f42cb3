//! What became of the load's updates, and how long they took to spread.

use serde::Serialize;

use super::{Sample, millis};
use crate::{
    case::Case,
    facts::UpdateFacts,
    history::{EpochId, Micros, Node, Phase, UpdateKind, UpdateState},
};

/// The updates that the drill started after set-up, by their starters' last word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct UpdateCounts {
    /// All of them.
    pub started: u64,
    /// Carried out.
    pub applied: u64,
    /// Refused, with a reason.
    pub refused: u64,
    /// Neither, though the starter kept its disk.
    pub unaccounted: u64,
    /// Neither, and the scenario took the starter's disk.
    pub orphaned: u64,
}

#[derive(Default)]
pub struct Updates {
    pub counts: UpdateCounts,
    pub spread: Sample,
}

impl Updates {
    pub fn measure(&mut self, case: &Case) {
        let load = case.run.began(Phase::Load);
        for update in &case.group.updates {
            let Some(due) = update.due.filter(|&due| due >= load) else { continue };
            self.counts.started += 1;
            match update.state() {
                UpdateState::Applied => {
                    self.counts.applied += 1;
                    self.spread.add(millis(spread_by(case, update, due) - due));
                }
                UpdateState::Refused(_) => self.counts.refused += 1,
                UpdateState::Pending if case.run.node(update.starter).kept_disk(update.life) => {
                    self.counts.unaccounted += 1;
                }
                UpdateState::Pending => self.counts.orphaned += 1,
            }
        }
    }
}

/// When the last member in reach of the starter had the update, a joiner included. Nobody is waited
/// for after losing its seat or going out of reach.
fn spread_by(case: &Case, update: &UpdateFacts, due: Micros) -> Micros {
    let joiner = match update.kind {
        UpdateKind::Join(person) => Some(person),
        _ => None,
    };
    let done = |member: Node| {
        let views = case.group.views_from(member, due);
        let had = views.iter().find(|view| view.epoch.is_some_and(|id| carries(case, id, update)));
        let applied = update.words.iter().find(|word| word.state == UpdateState::Applied);
        let seated_at = applied.filter(|_| Some(member) == joiner).map_or(due, |word| word.said.at);
        let unseated = case.seats.until(member, seated_at).unwrap_or(due);
        let until = had.map_or(case.end, |view| view.since).min(unseated).max(due);
        case.reach.first_break(due..until, |r| r.joins(update.starter, member)).unwrap_or(until)
    };
    let members = case.seats.members(due).filter(|&m| update.kind != UpdateKind::Remove(m));
    members.chain(joiner).map(done).max().unwrap_or(due)
}

fn carries(case: &Case, id: EpochId, update: &UpdateFacts) -> bool {
    let epochs = &case.group.epochs;
    let lists = |person| epochs.get(id).is_some_and(|epoch| epoch.roster.lists(person));
    let by_roster = match update.kind {
        UpdateKind::Join(person) => lists(person),
        UpdateKind::Remove(person) if person == update.starter => return !lists(person),
        UpdateKind::Remove(person) => !lists(person),
        UpdateKind::Refresh => false,
    };
    let applied = update.words.iter().filter(|word| word.state == UpdateState::Applied);
    by_roster || applied.filter_map(|word| word.epoch).any(|carrier| epochs.descends(id, carrier))
}
