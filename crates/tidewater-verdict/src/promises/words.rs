//! `order`, for updates: each ends at its starter as applied or refused, and that word is true.
//!
//! Whether an applied join or removal *stayed* so is the business of [`super::agreement`].

use std::{collections::BTreeSet, ops::RangeBounds};

use super::{Clause, Findings, Promise};
use crate::{
    case::{Camp, Case},
    facts::{EpochFacts, Moment, SeatReport, UpdateFacts, Word},
    history::{
        EpochId, Micros, Node, Refusal, SeatState, UNKNOWN_REMOVER, UpdateKind, UpdateState,
    },
    limits::{MAX_MEMBERS, SETTLE_US},
};

pub fn check(case: &Case, findings: &mut Findings) {
    check_unknown_removers(case, findings);
    for update in &case.group.updates {
        if !case.run.node(update.starter).kept_disk(update.life) {
            continue;
        }
        findings.checked(Promise::Order, 1);
        let (clause, fault) = match update.words.last().map(|word| (word, word.state)) {
            None | Some((_, UpdateState::Pending)) => (Clause::Unaccounted, None),
            Some((word, UpdateState::Applied)) => {
                let Err(why) = is_applied(case, update, word) else { continue };
                (Clause::UntrueWord, Some(why))
            }
            Some((word, UpdateState::Refused(reason))) => {
                let Err(why) = is_refused(case, update, word, reason) else { continue };
                (Clause::UntrueWord, Some(why))
            }
        };
        let (id, kind, starter, state) = (update.id, update.kind, update.starter, update.state());
        let started = case.place(update.started);
        let said = update.words.last().map_or("no time".into(), |word| case.place(word.said));
        let fault = fault.map_or(String::new(), |why| format!(", but {why}"));
        let detail = format_args!(
            "node {starter} started {kind:?} {id} at {started}; its last word is {state:?} at \
             {said}{fault}"
        );
        findings.broke(clause, &[starter], detail);
    }
}

/// A node that learns of a removal from a summary can't say whose it was. Somebody must have asked for it.
fn check_unknown_removers(case: &Case, findings: &mut Findings) {
    let group = case.group;
    let started = group.updates.iter().map(|update| (Some(update.kind), update.started));
    let asked = started.chain(group.unanswered.iter().map(|call| (call.update_kind(), call.made)));
    for (&person, reports) in &group.seat_reports {
        for report in reports.iter().filter(|report| report.by == UNKNOWN_REMOVER) {
            let removal = Some(UpdateKind::Remove(person));
            if !asked.clone().any(|(kind, at)| kind == removal && at < report.said) {
                let (reporter, said) = (report.reporter, case.place(report.said));
                let detail = format_args!(
                    "node {reporter} called node {person} removed at {said}, which nobody had asked for"
                );
                findings.broke(Clause::UntrueWord, &[reporter], detail);
            }
        }
    }
}

/// A word is true, or else this is why not.
type Truth = Result<(), &'static str>;

fn require(holds: bool, otherwise: &'static str) -> Truth {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn is_applied(case: &Case, update: &UpdateFacts, word: &Word) -> Truth {
    let Some((person, generation)) = case.seats.named_by(update) else {
        return is_refreshed(case, update);
    };
    let lists = |epoch: &EpochFacts| epoch.roster.lists(person);
    let mut since = case.group.epochs.iter().filter(|epoch| epoch.reported > update.started);
    let listed = match update.kind {
        _ if !had_no_epoch(case, update, word) => {
            word.epoch.and_then(|id| case.group.epochs.get(id)).is_some_and(lists)
        }
        UpdateKind::Join(_) => {
            // A member's tap of someone who is listed already takes no new epoch.
            let was_in = case.group.view(update.starter, update.started.at).claim().is_some();
            let named = word.epoch.filter(|_| was_in).and_then(|id| case.group.epochs.get(id));
            since.any(lists)
                || named.is_some_and(lists) && ends_listed(case, update.starter, person, ..)
                || was_made_before(case, update, person, generation)
                || was_made_beside(case, update, word, person, generation)
        }
        _ => ends_listed(case, update.starter, person, generation..=generation),
    };
    let by = if had_no_epoch(case, update, word) {
        case.end
    } else {
        word.said.at + case.run.tolerance_us()
    };
    let mut reports = case.group.reports_on(person).iter().filter(|report| report.said.at <= by);
    match update.kind {
        UpdateKind::Join(_) => {
            let removed =
                reports.any(|r| r.state == SeatState::Removed && r.generation >= generation);
            require(listed || removed, "that epoch lacks the joiner, whom nobody had removed")
        }
        // A member who leaves never enters the epoch that carries it out.
        _ if person == update.starter => Ok(()),
        _ => {
            let back = case.seats.generation(person, by) > generation;
            require(!listed || back, "that epoch lists the member, whom nobody had invited again")?;
            let is_stale = || was_of_a_past_seat(case, update, word, person, generation);
            require(!listed || !is_stale(), "it ended an old seat, and could know of the new one")
        }
    }
}

/// A restored starter is reminded of its own earlier removals, which is no answer to a new call. So
/// a removal leaves someone in only if its starter had no way to know of the seat that they had
/// when it was called for.
fn was_of_a_past_seat(
    case: &Case,
    update: &UpdateFacts,
    word: &Word,
    person: Node,
    generation: u32,
) -> bool {
    let taken = case.group.reports_on(person).iter().find(|report| {
        (report.reporter, report.life, report.generation, report.state)
            == (update.starter, update.life, generation, SeatState::Removed)
            && report.said > update.started
    });
    let by = taken.map_or(word.said, |report| report.said.min(word.said)).at;
    // Unless that seat has fallen since, and the one that is listed is its own user's later wish.
    let own = case.group.reports_on(person).iter().filter(|report| {
        (report.reporter, report.life) == (update.starter, update.life)
            && report.generation > generation
            && (update.started..word.said).contains(&report.said)
    });
    let is_asked_back = taken.is_some_and(|taken| {
        let (before, after): (Vec<&SeatReport>, _) =
            own.partition(|report| report.said < taken.said);
        before.iter().any(|report| report.state == SeatState::Overturned)
            && after.iter().any(|report| is_given_since(case, update, person, report))
    });
    !is_asked_back
        && case.seats.generation(person, update.started.at) > generation
        && could_know_of_newer(case, update, by, person, generation)
}

/// Whether a report is of a seat that an update's starter has given by a later call.
fn is_given_since(case: &Case, update: &UpdateFacts, person: Node, report: &SeatReport) -> bool {
    let (starter, span) = (update.starter, update.started..report.said);
    let mut joins = case.group.updates.iter().filter(|it| it.kind == UpdateKind::Join(person));
    (report.state, report.by) == (SeatState::Standing, starter)
        && joins.any(|join| join.starter == starter && span.contains(&join.started))
}

/// A restored starter may ask again for a join that it has forgotten. That takes no new epoch, and
/// is applied if others took that seat from this starter, its own ledger has now made it again,
/// and the group still lists the joiner.
fn was_made_before(case: &Case, update: &UpdateFacts, person: Node, generation: u32) -> bool {
    let is_that_seat = |report: &SeatReport| {
        (report.state, report.generation, report.by)
            == (SeatState::Standing, generation, update.starter)
            && report.reporter != update.starter
            && report.said < update.started
    };
    let is_own = |report: &&SeatReport| {
        (report.reporter, report.life, report.generation)
            == (update.starter, update.life, generation)
    };
    let is_made = |own: &SeatReport| (own.state, own.by) == (SeatState::Standing, update.starter);
    let reports = case.group.reports_on(person);
    let mut own = reports.iter().filter(is_own);
    reports.iter().any(is_that_seat)
        && own.clone().all(|own| own.said > update.started)
        && own.any(is_made)
        && ends_listed(case, update.starter, person, ..)
}

/// Two joins of one seat need only one epoch, and nobody reports the second. It is applied if its starter gave
/// that seat without knowing of the first, could then hand it to a member, and the group still lists the joiner.
fn was_made_beside(
    case: &Case,
    update: &UpdateFacts,
    word: &Word,
    person: Node,
    generation: u32,
) -> bool {
    let of_seat = || {
        let reports = case.group.reports_on(person).iter();
        reports.filter(|it| it.generation == generation && it.said <= word.said)
    };
    let (before, after): (Vec<_>, Vec<_>) = of_seat()
        .filter(|it| it.reporter == update.starter)
        .partition(|it| it.said < update.started);
    let stands = |it: &&SeatReport| it.state == SeatState::Standing;
    let has_met = |member| {
        let during = update.started.at..word.said.at;
        case.seats.is_member(member, word.said.at)
            && case.reach.longest(during, |it| it.may_join(update.starter, member)) > 0
    };
    let is_anothers = |it: &&SeatReport| ![it.reporter, it.by].contains(&update.starter);
    !before.last().is_some_and(stands)
        && after.iter().any(|it| stands(it) && it.by == update.starter)
        && of_seat().filter(stands).filter(is_anothers).any(|it| has_met(it.reporter))
        && ends_listed(case, update.starter, person, ..)
}

/// Whether the group lists a person in the end. Where it ends in pieces, by a cut that nobody spans,
/// the starter's word is about those in its reach. If they differ, it is about the largest.
///
/// Where none is left there, the word is true of a piece that took the starter's removal of a seat of
/// one of these `generations`. So it is of the last epoch of a member who took it and was then
/// destroyed, unless the starter has met the rest of the group since.
fn ends_listed(
    case: &Case,
    starter: Node,
    person: Node,
    generations: impl RangeBounds<u32>,
) -> bool {
    let (camps, reach) = (case.camps(case.end), case.reach.at(case.end));
    let is_heard = |&camp: &usize| camps.members(camp).any(|member| reach.joins(member, starter));
    let heard = (0..camps.camps.len()).filter(is_heard).map(|camp| &camps.camps[camp]);
    let (listing, lacking): (Vec<_>, Vec<_>) = heard.partition(|camp| camp.roster.lists(person));
    let takers = case.group.reports_on(person).iter().filter(|report| {
        (report.state, report.by) == (SeatState::Removed, starter)
            && generations.contains(&report.generation)
    });
    let takers: Vec<Node> = takers.map(|report| report.reporter).collect();
    let has_taken_it = |camp: &&Camp| takers.iter().any(|taker| camp.nodes.contains(taker));
    let died_without = |&taker: &Node| {
        // Its very last view is the blank one that its end left.
        let last =
            case.group.views_from(taker, 0).iter().rev().nth(1).and_then(|view| view.claim());
        let last = last.and_then(|id| case.group.epochs.get(id));
        case.run.node(taker).is_destroyed()
            && last.is_some_and(|epoch| !epoch.roster.lists(person))
            && !has_met_the_rest(case, starter, case.group.view(taker, case.end).since)
    };
    match (&listing[..], &lacking[..]) {
        ([_, ..], []) => {
            // The group itself may be out of reach only by the rule on addresses.
            let is_true_of = |(index, camp): (usize, &Camp)| {
                *camp.roster == case.seats.prevailing
                    && !camp.roster.lists(person)
                    && has_taken_it(&camp)
                    && camps.members(index).any(|member| reach.may_join(member, starter))
            };
            !camps.camps.iter().enumerate().any(is_true_of)
        }
        ([], [_, ..]) => false,
        ([], []) => {
            // Nodes often find each other sooner than they have to.
            let is_true_of = |camp: &Camp| {
                has_taken_it(&camp)
                    && !camp.roster.lists(person)
                    && camp.nodes.iter().any(|&node| reach.may_join(node, starter))
            };
            case.seats.prevailing.lists(person)
                && !takers.iter().any(died_without)
                && !camps.camps.iter().any(is_true_of)
        }
        _ => case.seats.prevailing.lists(person),
    }
}

/// Whether a member that the group ends with has had ten seconds on end to tell a node its news.
fn has_met_the_rest(case: &Case, node: Node, since: Micros) -> bool {
    let in_reach = |member| case.reach.longest(since..case.end, |reach| reach.joins(node, member));
    case.seats.prevailing.iter().any(|member| member != node && in_reach(member) >= SETTLE_US)
}

/// A starter that is out, or joining again, is in no epoch, so its word is about the group's.
fn had_no_epoch(case: &Case, update: &UpdateFacts, word: &Word) -> bool {
    let lacked = |at| case.group.view(update.starter, at).claim().is_none();
    // One sync can hold the word, and after it the starter's way back in.
    let is_back_at_once = || word.epoch.is_none() && lacked(word.said.at.saturating_sub(1));
    lacked(word.said.at) || lacked(word.said.at + case.run.tolerance_us()) || is_back_at_once()
}

/// A refresh counts only if the epoch that its starter ended in lists a newer leaf for it.
fn is_refreshed(case: &Case, update: &UpdateFacts) -> Truth {
    let views = case.group.views_from(update.starter, update.started.at);
    let mut entries =
        views.iter().filter(|view| view.via.is_some() && view.since >= update.started.at);
    let old = case.group.view(update.starter, update.started.at.saturating_sub(1)).leaf_serial;
    require(
        entries.any(|view| view.leaf_serial > old),
        "it has entered no epoch with a newer leaf",
    )?;
    let last = case.group.view(update.starter, case.end);
    require(last.claim().is_none() || last.leaf_serial > old, "the final epoch has no newer leaf")
}

fn is_refused(case: &Case, update: &UpdateFacts, word: &Word, reason: Refusal) -> Truth {
    match (reason, update.kind) {
        (Refusal::StarterLostSeat, _) => {
            require(case.seats.was_lost(update.starter, update.started.at), "it kept its seat")
        }
        (Refusal::GroupFull, UpdateKind::Join(_)) => {
            require(crowd(case, word.epoch, word.said) > MAX_MEMBERS, "the group had room")
        }
        (Refusal::AlreadyDone, UpdateKind::Join(person)) => {
            require(was_seated(case, update, word, person, true), "nobody had seated the joiner")
        }
        (Refusal::AlreadyDone, UpdateKind::Remove(person)) => {
            require(was_seated(case, update, word, person, false), "the member still had a seat")
        }
        (Refusal::Superseded, _) => {
            require(was_reversed(case, update, word), "its starter had not asked for the opposite")
        }
        (Refusal::RemovedForCause, _) => Err("no client of a drill removes anyone for cause"),
        (Refusal::GroupFull | Refusal::AlreadyDone, _) => Err("that can't apply to such an update"),
    }
}

/// Whether, between an update's start and the word on it, its starter asked for the opposite.
fn was_reversed(case: &Case, update: &UpdateFacts, word: &Word) -> bool {
    let opposite = match update.kind {
        UpdateKind::Join(person) => UpdateKind::Remove(person),
        UpdateKind::Remove(person) => UpdateKind::Join(person),
        UpdateKind::Refresh => return false,
    };
    let started = case.group.updates.iter().map(|it| (it.starter, Some(it.kind), it.started));
    let unanswered = case.group.unanswered.iter().map(|it| (it.node, it.update_kind(), it.made));
    started.chain(unanswered).any(|(starter, kind, at)| {
        (starter, kind) == (update.starter, Some(opposite))
            && (update.started..word.said).contains(&at)
    })
}

/// How many the starter's roster and everyone invited so far would be.
pub(super) fn crowd(case: &Case, epoch: Option<EpochId>, by: Moment) -> usize {
    let epoch = epoch.and_then(|id| case.group.epochs.get(id));
    let mut people: BTreeSet<Node> = epoch.iter().flat_map(|epoch| epoch.roster.iter()).collect();
    for update in case.group.updates.iter().filter(|update| update.started < by) {
        if let (UpdateKind::Join(person), Some(_)) = (update.kind, update.due) {
            people.insert(person);
        }
    }
    people.len()
}

/// Whether, at some time between an update's start and the word on it, a person was `seated` or
/// not as asked, for another reason than this update: in the starter's ledger, or in the group's.
fn was_seated(case: &Case, update: &UpdateFacts, word: &Word, person: Node, seated: bool) -> bool {
    let (starter, started) = (update.starter, update.started);
    let reports = case.group.reports_on(person);
    let fits = |state| (state == SeatState::Standing) == seated;
    let own = reports.iter().rfind(|report| report.reporter == starter && report.said < started);
    let epoch = case.group.view(starter, started.at).epoch.and_then(|id| case.group.epochs.get(id));
    let listed = epoch.is_some_and(|epoch| epoch.roster.lists(person));
    let by = word.said.at + case.run.tolerance_us();
    // A node may be late to report the end of an older seat.
    let newest = case.seats.generation(person, started.at);
    // But the seat that the starter knew of may have ended while its removal waited to be signed.
    let is_own = |report: &&SeatReport| (report.reporter, report.life) == (starter, update.life);
    let known = reports.iter().filter(is_own).filter(|report| report.said < word.said);
    // A seat that its own user has given since is not the one that was meant.
    let known: Vec<_> =
        known.filter(|report| !is_given_since(case, update, person, report)).collect();
    // What it said before a seat last stood may be of a ledger that it has left.
    let from = known.iter().rposition(|report| report.state == SeatState::Standing).unwrap_or(0);
    let has_ended = |at: usize| {
        let mut later = known[at..].iter().filter(|it| it.generation == known[at].generation);
        later.any(|it| it.state != SeatState::Standing)
    };
    let is_forestalled = known.last().is_some_and(|last| {
        last.state == SeatState::Removed
            && last.by != starter
            && known[from..].iter().all(|report| report.generation <= last.generation)
            && (0..from).all(|at| known[at].generation <= last.generation || has_ended(at))
            && !could_know_of_newer(case, update, word.said.at, person, last.generation)
    });
    own.is_some_and(|report| fits(report.state))
        || !seated && is_forestalled
        || listed == seated
        || case.seats.is_member(person, started.at.saturating_sub(1)) == seated
        || reports.iter().any(|report| {
            (started.at..=by).contains(&report.said.at)
                && report.by != starter
                && fits(report.state)
                && (seated || report.generation >= newest)
        })
}

/// Whether a member who knew of a person's newer seat was in the starter's reach `by` some time:
/// for the ten seconds that news takes, or ever since the starter's new life first ran.
fn could_know_of_newer(
    case: &Case,
    update: &UpdateFacts,
    by: Micros,
    person: Node,
    generation: u32,
) -> bool {
    let starter = update.starter;
    let born = case.run.node(starter).born(update.life);
    let first_ran = case.run.mesh.next_start(starter, born).filter(|_| update.life > 0);
    case.group.reports_on(person).iter().any(|report| {
        let witness = report.reporter;
        let since = report.said.at.max(first_ran.unwrap_or(born));
        let first_break = || case.reach.first_break(since..by, |r| r.joins(starter, witness));
        report.state == SeatState::Standing
            && report.generation > generation
            && witness != starter
            && case.run.node(witness).life_at(by) == report.life
            && case.seats.is_member(witness, by)
            && (case.reach.longest(since..by, |r| r.joins(starter, witness)) >= SETTLE_US
                || (Some(since) == first_ran && first_break().is_none()))
            && !is_of_the_other_side(case, starter, by, person, report)
    })
}

/// Whether a report is of a seat that only the other side of a schism has given. Each side counts
/// generations for itself, and refuses the other's.
fn is_of_the_other_side(
    case: &Case,
    starter: Node,
    at: Micros,
    person: Node,
    report: &SeatReport,
) -> bool {
    let Some(head) = case.group.view(starter, at).claim() else { return false };
    let epochs = &case.group.epochs;
    let lists = |id| epochs.get(id).is_some_and(|epoch| epoch.roster.lists(person));
    let since = case.group.views_from(report.reporter, report.said.at).iter();
    let mut entered = since.filter(|view| view.since <= at).filter_map(|view| view.claim());
    !lists(head)
        && case.are_in_schism((starter, report.reporter), at)
        && !entered.any(|id| lists(id) && epochs.descends(head, id))
}
