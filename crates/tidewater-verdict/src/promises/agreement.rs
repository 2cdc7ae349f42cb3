//! `agreement`: an epoch has one roster and one key, and the last roster is what was asked for.

use std::collections::{BTreeMap, BTreeSet};

use super::{Clause, Findings, Promise, answers};
use crate::{
    case::{Camp, Case},
    facts::{Moment, Roster, SeatReport, UpdateFacts},
    history::{EpochId, Id, Node, SeatState, UpdateKind, UpdateState},
};

pub fn check(case: &Case, findings: &mut Findings) {
    let group = case.group;
    findings.checked(Promise::Agreement, group.epochs.accounts as usize + group.snapshots.len());
    for other in &group.epochs.dissent {
        let account = (other.id, other.key, &other.roster);
        compare(case, other.reporter, other.reported, account, findings);
    }
    for (moment, snapshot) in &group.snapshots {
        let Some((epoch, key)) = snapshot.epoch else { continue };
        let roster = snapshot.roster.iter().copied().collect();
        compare(case, snapshot.node, *moment, (epoch, key, &roster), findings);
    }

    let camps = case.camps(case.end);
    let reach = case.reach.at(case.end);
    for (index, camp) in camps.camps.iter().enumerate() {
        let members: Vec<Node> = camps.members(index).collect();
        let is_heard = |starter| members.iter().any(|&member| reach.joins(member, starter));
        if !members.is_empty() {
            check_roster(case, camp, &implied_seats(case, &members, is_heard), findings);
        }
    }
}

/// Compares one node's account of an epoch with the first.
fn compare(
    case: &Case,
    node: Node,
    moment: Moment,
    (epoch, key, roster): (EpochId, Id, &Roster),
    findings: &mut Findings,
) {
    let Some(first) = case.group.epochs.get(epoch) else { return };
    let (other, nodes) = (first.reporter, [first.reporter, node]);
    if first.roster != *roster {
        let only = |a: &Roster, b: &Roster| a.iter().filter(|&n| !b.lists(n)).collect::<Vec<_>>();
        let (more, fewer) = (only(roster, &first.roster), only(&first.roster, roster));
        let at = case.place(moment);
        let detail = format_args!(
            "in epoch {epoch}, node {node} at {at} lists {more:?} and lacks {fewer:?}, \
             unlike node {other}"
        );
        findings.broke(Clause::TwoRosters, &nodes, detail);
    }
    if first.key != key {
        let (at, first) = (case.place(moment), first.key);
        let detail = format_args!(
            "in epoch {epoch}, node {node} at {at} has key {key} and node {other} has {first}"
        );
        findings.broke(Clause::TwoKeys, &nodes, detail);
    }
}

/// How sure the history is that an update took effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    #[default]
    No,
    Maybe,
    Yes,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    joined: Effect,
    removed: Effect,
}

/// By person and generation.
type ImpliedSeats = BTreeMap<Node, BTreeMap<u32, Seat>>;

/// What the updates imply for one camp.
///
/// A starter's last word binds the camp if the starter kept its disk and `is_heard` there. Any
/// other starter could not be told of a change, and may have taken its update with it; then only
/// the camp's own ledgers can say that the update arrived.
fn implied_seats(case: &Case, members: &[Node], is_heard: impl Fn(Node) -> bool) -> ImpliedSeats {
    let founded = Seat { joined: Effect::Yes, removed: Effect::No };
    let first_members = case.group.first_members.iter();
    let mut seats: ImpliedSeats = first_members.map(|node| (node, [(0, founded)].into())).collect();
    for update in &case.group.updates {
        let Some((person, generation)) = case.seats.named_by(update) else { continue };
        let binds =
            case.run.node(update.starter).kept_disk(update.life) && is_heard(update.starter);
        let effect = match update.state() {
            UpdateState::Applied if binds => Effect::Yes,
            UpdateState::Refused(_) if binds => Effect::No,
            UpdateState::Applied if is_witnessed(case, members, update, person, generation) => {
                Effect::Yes
            }
            _ => Effect::Maybe,
        };
        raise(seats.entry(person).or_default().entry(generation).or_default(), update.kind, effect);
        for generation in signed_again(case, update, generation) {
            let seat = seats.entry(person).or_default().entry(generation).or_default();
            raise(seat, update.kind, Effect::Maybe);
        }
    }
    // A call whose node died before saying anything may be about any seat that its node knew of.
    for call in &case.group.unanswered {
        let Some(kind @ (UpdateKind::Join(person) | UpdateKind::Remove(person))) =
            call.update_kind()
        else {
            continue;
        };
        for report in case.group.reports_on(person).iter().filter(|r| r.by == call.node) {
            let seat = seats.entry(person).or_default().entry(report.generation).or_default();
            raise(seat, kind, Effect::Maybe);
        }
    }
    // The words on a tap's joins may have gone with its node's disk.
    for tap in case.group.taps.iter().filter(|it| !case.run.node(it.node).kept_disk(it.life)) {
        for person in case.group.named[&tap.number].iter() {
            let reports = case.group.reports_on(person);
            for report in reports.iter().filter(|it| it.by == tap.node && it.said > tap.made) {
                let seat = seats.entry(person).or_default().entry(report.generation).or_default();
                raise(seat, UpdateKind::Join(person), Effect::Maybe);
            }
        }
    }
    seats
}

/// The seats that a later life has ended for a removal that still waited in its backup. A life that
/// has got back what was signed, for the `named` seat, has no reason to sign again.
fn signed_again(case: &Case, update: &UpdateFacts, named: u32) -> Vec<u32> {
    let UpdateKind::Remove(person) = update.kind else { return Vec::new() };
    let (starter, reports) = (update.starter, case.group.reports_on(person).iter());
    let own = reports.filter(|report| {
        (report.reporter, report.by, report.state) == (starter, starter, SeatState::Removed)
            && report.life > update.life
    });
    let signed = own.clone().filter(|report| {
        let is_the_first = |it: &SeatReport| {
            (it.life, it.generation) == (report.life, named) && it.said < report.said
        };
        !own.clone().any(is_the_first)
            && !report.replayed
            && (update.later_words.iter().rfind(|word| word.said < report.said))
                .is_some_and(|word| word.state == UpdateState::Pending)
    });
    signed.map(|report| report.generation).collect()
}

fn raise(seat: &mut Seat, kind: UpdateKind, effect: Effect) {
    let so_far = match kind {
        UpdateKind::Join(_) => &mut seat.joined,
        _ => &mut seat.removed,
    };
    *so_far = effect.max(*so_far);
}

/// Whether the ledger that one of `members` has now ended up agreeing with the update.
fn is_witnessed(
    case: &Case,
    members: &[Node],
    update: &UpdateFacts,
    person: Node,
    generation: u32,
) -> bool {
    let wanted = match update.kind {
        UpdateKind::Join(_) => SeatState::Standing,
        _ => SeatState::Removed,
    };
    let reports = case.group.reports_on(person).iter().filter(|r| r.generation == generation);
    let last_words: BTreeMap<Node, _> = reports.map(|report| (report.reporter, report)).collect();
    members.iter().filter_map(|member| last_words.get(member)).any(|report| {
        // Someone who is invited again starts from the inviter's ledger.
        report.state == wanted
            && case.run.node(report.reporter).kept_disk(report.life)
            && !case.seats.was_lost(report.reporter, 0)
    })
}

fn check_roster(case: &Case, camp: &Camp, seats: &ImpliedSeats, findings: &mut Findings) {
    let people: BTreeSet<Node> = seats.keys().copied().chain(camp.roster.iter()).collect();
    findings.checked(Promise::Agreement, people.len());
    for person in people {
        let own = || seats.get(&person).into_iter().flat_map(BTreeMap::values);
        let may_be_in = own().any(|seat| seat.joined > Effect::No && seat.removed < Effect::Yes);
        let must_be_in = own().any(|seat| seat.joined == Effect::Yes && seat.removed == Effect::No);
        let fault = match camp.roster.lists(person) {
            true if !may_be_in || answers::must_keep_out(case, camp, person) => "lists",
            false if must_be_in && !answers::may_keep_out(case, person) => "lacks",
            _ => continue,
        };
        let about = [UpdateKind::Join(person), UpdateKind::Remove(person)];
        let updates = case.group.updates.iter().filter(|update| about.contains(&update.kind));
        let describe = |update: &UpdateFacts| {
            let (at, state) = (case.time(update.started.at), update.state());
            format!("{:?} {} by node {} at {at}: {state:?}", update.kind, update.id, update.starter)
        };
        let updates = updates.map(describe).collect::<Vec<_>>().join("; ");
        let (epoch, node) = (camp.epoch, camp.nodes[0]);
        let detail = format_args!(
            "node {node}'s final epoch {epoch} {fault} node {person}, after [{updates}]"
        );
        findings.broke(Clause::WrongRoster, &[node, person], detail);
    }
}
