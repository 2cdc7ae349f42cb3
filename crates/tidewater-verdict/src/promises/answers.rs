//! A removal keeps its person out until a join of a later seat has seen it.
//!
//! A history does not say what an update had seen. So a roster is held only to what it surely had, and
//! to what it surely had not.

use crate::{
    case::{Camp, Case},
    facts::{SeatReport, UpdateFacts},
    history::{Command, Node, SeatState, UpdateKind, UpdateState},
    limits::SETTLE_US,
};

/// Whether nodes have said that a person's seat does not stand, after a removal that may be unanswered.
pub fn may_keep_out(case: &Case, person: Node) -> bool {
    let reports = case.group.reports_on(person);
    let is_unanswered = |removal: &SeatReport| {
        let is_later =
            |it: &SeatReport| it.generation > removal.generation && it.said > removal.said;
        reports.iter().any(|it| it.state == SeatState::Overturned && is_later(it))
            && !joins(case, person, removal.generation).any(|it| has_answered(case, it, removal))
    };
    let removals = reports.iter().filter(|it| it.state == SeatState::Removed);
    // A starter may end one seat twice, if it has lost the first removal or repeats it.
    removals.filter(|it| it.reporter == it.by && !it.replayed).any(is_unanswered)
        || reports.iter().filter(|it| is_unreported_by_starter(reports, it)).any(is_unanswered)
}

/// Whether someone in a camp still holds a removal of their own, and every join of a later seat was
/// over before that was called for.
pub fn must_keep_out(case: &Case, camp: &Camp, person: Node) -> bool {
    let is_held = |removal: &&UpdateFacts| {
        let (starter, withdrawal) = (removal.starter, Command::Withdraw(person));
        let mut withdrawals = case.group.withdrawals.iter();
        (removal.kind, removal.state()) == (UpdateKind::Remove(person), UpdateState::Applied)
            && camp.nodes.contains(&starter)
            && case.run.node(starter).kept_disk(removal.life)
            && !case.seats.was_lost(starter, removal.started.at)
            && !withdrawals.any(|(call, _)| (call.node, call.command) == (starter, withdrawal))
    };
    let is_unanswered = |removal: &UpdateFacts| {
        let is_join = |kind| kind == UpdateKind::Join(person);
        let is_over = |join: &UpdateFacts| {
            join.words.last().is_some_and(|word| word.said < removal.started)
                && join.state() != UpdateState::Pending
        };
        let is_given_since = |it: &SeatReport| {
            (it.state, it.reporter) == (SeatState::Standing, it.by) && it.said > removal.started
        };
        case.group.updates.iter().filter(|it| is_join(it.kind)).all(is_over)
            && !case.group.unanswered.iter().any(|call| call.update_kind().is_some_and(is_join))
            && !case.group.reports_on(person).iter().any(is_given_since)
    };
    case.group.updates.iter().filter(is_held).any(is_unanswered)
}

/// Whether this is word of a removal whose starter's own was lost.
fn is_unreported_by_starter(reports: &[SeatReport], removal: &SeatReport) -> bool {
    let is_starters = |it: &SeatReport| {
        (it.state, it.generation, it.by, it.reporter)
            == (SeatState::Removed, removal.generation, removal.by, removal.by)
    };
    removal.state == SeatState::Removed && !reports.iter().any(is_starters)
}

/// The applied joins of a person to later seats than this.
fn joins<'a>(case: &'a Case, person: Node, ended: u32) -> impl Iterator<Item = &'a UpdateFacts> {
    case.group.updates.iter().filter(move |join| {
        (join.kind, join.state()) == (UpdateKind::Join(person), UpdateState::Applied)
            && case.run.node(join.starter).kept_disk(join.life)
            && !case.seats.was_lost(join.starter, join.started.at)
            && case.seats.named_by(join).is_some_and(|(_, generation)| generation > ended)
    })
}

/// Whether a join's starter had said that it has a removal, or had had the time to hear of it.
fn has_answered(case: &Case, join: &UpdateFacts, removal: &SeatReport) -> bool {
    let UpdateKind::Join(person) = join.kind else { return false };
    let is_own_word = |it: &SeatReport| {
        (it.reporter, it.life, it.state) == (join.starter, join.life, SeatState::Removed)
            && (it.generation, it.by) == (removal.generation, removal.by)
            && (removal.said..join.started).contains(&it.said)
    };
    let in_reach = || {
        let between = removal.said.at..join.started.at;
        case.reach.longest(between, |reach| reach.joins(removal.reporter, join.starter))
    };
    case.group.reports_on(person).iter().any(is_own_word)
        || removal.said < join.started
            && !case.seats.was_lost(removal.reporter, removal.said.at)
            && in_reach() >= SETTLE_US
}
