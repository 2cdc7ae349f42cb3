//! `saved`: a message is saved only once two other members hold it, and is then never lost.

use std::collections::{BTreeMap, BTreeSet};

use super::{Clause, Findings, Promise};
use crate::{
    case::{Case, Repaid},
    facts::{MessageFacts, UpdateFacts},
    history::{Micros, Node, SeatState, UpdateKind, UpdateState},
    limits::SETTLE_US,
};

pub fn check(case: &Case, findings: &mut Findings) {
    for message in &case.group.messages {
        findings.checked(Promise::Saved, 1);
        check_text(case, message, findings);
        check_holders(case, message, findings);
        check_sent(case, message, findings);
        check_debts(case, message, findings);
    }
    for message in unsaved(case) {
        let (id, sender, shown) = (message.id, message.sender, message.showings.len());
        let due = case.time(message.call.map_or(0, |call| call.due));
        let detail = format_args!(
            "node {sender} never reported message {id} saved, though it had two members in reach \
             (due at {due}, shown {shown} times)"
        );
        findings.broke(Clause::NeverSaved, &[sender], detail);
    }
}

/// Whether every message has got wherever it is owed, and its sender has heard so.
pub fn is_drained(case: &Case) -> bool {
    let delivered = |message| {
        !is_stuck(case, message)
            && case.debts(message).iter().all(|debt| !matches!(debt.repaid, Repaid::No { .. }))
    };
    // The newest is the likeliest to be on its way.
    case.group.messages.iter().rev().all(delivered) && unsaved(case).is_empty()
}

fn check_text(case: &Case, message: &MessageFacts, findings: &mut Findings) {
    let (id, sender) = (message.id, message.sender);
    if let (None, Some(showing)) = (message.call, message.readings().next())
        && !(message.is_handover && has_let_anyone_back(case, sender))
    {
        let (reader, at) = (showing.reader, case.time(showing.at));
        let detail = format_args!(
            "node {reader} was shown message {id} at {at}, and node {sender} never sent its text"
        );
        findings.broke(Clause::OtherText, &[sender, reader], detail);
    }
    for &(moment, reader) in &message.garbled {
        let at = case.place(moment);
        let detail = format_args!(
            "node {reader} was shown node {sender}'s message {id} with other text or another \
             sender at {at}"
        );
        findings.broke(Clause::OtherText, &[sender, reader], detail);
    }
}

/// Whether a node has said that someone stands again in a seat that was overturned. It then hands over what they missed.
fn has_let_anyone_back(case: &Case, node: Node) -> bool {
    case.group.seat_reports.values().any(|reports| {
        reports.iter().filter(|it| it.state == SeatState::Overturned).any(|out| {
            let mut own = reports.iter().filter(|it| it.reporter == node && it.said > out.said);
            own.any(|it| (it.state, it.generation) == (SeatState::Standing, out.generation))
        })
    })
}

fn check_holders(case: &Case, message: &MessageFacts, findings: &mut Findings) {
    let Some(saved) = &message.saved else { return };
    let by = saved.made_at + case.run.tolerance_us();
    let seen = message.readings().filter(|showing| showing.at <= by);
    // The date is the holder's own word, and one from before the message existed is no excuse.
    let called =
        message.call.map_or(0, |call| call.made_at.saturating_sub(case.run.tolerance_us()));
    let seen_late = message.shown_late.iter().filter(|(at, _)| (called..=by).contains(at));
    let seen_late = seen_late.map(|&(_, node)| node);
    let read_by = saved.reported.at + case.run.tolerance_us();
    let unseen =
        saved.holders.iter().copied().filter(|&node| was_cut_short(case, message, node, read_by));
    let roster = case.group.roster_of(message);
    let mut holders =
        seen.map(|showing| showing.reader).chain(seen_late).chain(unseen).filter(|&node| {
            node != message.sender && roster.is_some_and(|roster| roster.lists(node))
        });
    let first = holders.next();
    if !holders.any(|second| Some(second) != first) {
        let (id, sender, at) = (message.id, message.sender, case.place(saved.reported));
        let showings = message.showings.iter().take(3);
        let shown: Vec<_> =
            showings.map(|s| format!("node {} at {}", s.reader, case.time(s.at))).collect();
        let detail = format_args!(
            "node {sender} reported message {id} saved at {at}, naming {:?}; first shown to [{}]",
            saved.holders,
            shown.join(", ")
        );
        findings.broke(Clause::SavedTooEarly, &[sender], detail);
    }
}

/// Whether a real process may have synced the message and acked it, and been stopped before the
/// drill read its log. It must then show the message when it runs again, if its disk is left.
fn was_cut_short(case: &Case, message: &MessageFacts, holder: Node, by: Micros) -> bool {
    let Some(call) = message.call.filter(|_| case.run.tolerance_us() > 0) else { return false };
    let (mesh, node) = (&case.run.mesh, case.run.node(holder));
    mesh.stops(holder).filter(|stopped| (call.made.at..=by).contains(stopped)).any(|stopped| {
        let life = node.life_at(stopped.saturating_sub(1));
        let back = mesh.next_start(holder, stopped).filter(|&back| node.life_at(back) == life);
        let mut own = message.readings().filter(|s| (s.reader, s.life) == (holder, life));
        back.is_none_or(|back| own.any(|showing| showing.at <= back + SETTLE_US))
    })
}

fn check_sent(case: &Case, message: &MessageFacts, findings: &mut Findings) {
    let Some(call) = message.call else { return };
    let fault = match message.unsent {
        None if is_stuck(case, message) => "neither sent it nor reported it unsent",
        None if message.epoch().is_none() && message.saved.is_none() => return,
        None if case.is_owed(message) && case.group.roster_of(message).is_none() => {
            "sealed it under an epoch that no node reported entering"
        }
        Some(_) if !case.sender_kept(message) => return,
        Some(_) if message.readings().next().is_some() => "reported it unsent, yet it was shown",
        Some(_) if !case.seats.was_lost(call.node, call.made.at) => {
            "reported it unsent without having lost its seat"
        }
        _ => return,
    };
    let (id, sender, at) = (message.id, message.sender, case.place(call.made));
    let detail = format_args!("node {sender} accepted message {id} at {at}, and {fault}");
    findings.broke(Clause::NeverSent, &[sender], detail);
}

fn is_stuck(case: &Case, message: &MessageFacts) -> bool {
    case.sender_kept(message)
        && message.epoch().is_none()
        && message.unsent.is_none()
        && message.call.is_some_and(|call| had_company(case, call.node, call.made.at))
}

/// Whether a node has had someone in reach who was a member at the time, of the group or of its own
/// side of a schism: at the end, or for ten seconds on end.
fn had_company(case: &Case, node: Node, since: Micros) -> bool {
    let epoch = case.group.view(node, case.end).claim();
    let is_ally = |other| epoch.is_some() && case.group.view(other, case.end).claim() == epoch;
    let has_one = |at| {
        let is_member = |other| {
            case.seats.is_member(other, at) || is_ally(other) && case.seats.has_joined(other, at)
        };
        let mut others = case.people.iter().copied().filter(|&other| other != node);
        others.any(|other| {
            is_member(other)
                && case.reach.at(at).joins(node, other)
                && !has_put_out(case, node, other, at)
        })
    };
    let changes = case.reach.changes().chain(case.seats.changes());
    let changes: BTreeSet<_> = changes.filter(|at| (since..case.end).contains(at)).collect();
    let mut began = has_one(since).then_some(since);
    for at in changes.into_iter().chain([case.end]) {
        // A removal that only this node holds is no change to the group's seats.
        if began.is_some_and(|began| at >= began + SETTLE_US && has_one(began + SETTLE_US - 1)) {
            return true;
        }
        began = has_one(at).then(|| began.unwrap_or(at));
    }
    began.is_some()
}

/// Whether a node holds the removal of someone's newest seat, and that was reported applied. They are
/// then no member, though a part of the group that has never heard of it lists them to the end.
fn has_put_out(case: &Case, node: Node, person: Node, at: Micros) -> bool {
    let seat = (person, case.seats.generation(person, at));
    let mut words = case.group.reports_on(person).iter();
    let word = words.rfind(|report| report.reporter == node && report.said.at <= at);
    let is_applied = |update: &UpdateFacts| {
        update.kind == UpdateKind::Remove(person)
            && update.state_at(at) == UpdateState::Applied
            && case.seats.named_by(update) == Some(seat)
    };
    word.is_some_and(|word| (word.generation, word.state) == (seat.1, SeatState::Removed))
        && case.group.updates.iter().any(is_applied)
}

fn check_debts(case: &Case, message: &MessageFacts, findings: &mut Findings) {
    let debts = case.debts(message);
    findings.checked(Promise::Saved, debts.len());
    for debt in debts {
        let (Repaid::No { holder }, Some(epoch)) = (debt.repaid, message.epoch()) else { continue };
        let (id, sender, reader) = (message.id, message.sender, debt.reader);
        let due = case.time(message.call.map_or(0, |call| call.due));
        let again = if debt.first_shown.is_some() { " again after losing its disk" } else { "" };
        let standing = case.group.view(reader, case.end).standing;
        let detail = format_args!(
            "node {reader} (standing {standing:?}) was never shown node {sender}'s message \
             {id}{again} (due at {due}, epoch {epoch}), though node {holder} holds it and is in reach"
        );
        findings.broke(Clause::NeverShown, &[sender, reader], detail);
    }
}

/// The messages of running senders that should have been reported saved by now, and were not.
fn unsaved<'a>(case: &Case<'a>) -> Vec<&'a MessageFacts> {
    let mut chains = BTreeMap::<Node, Vec<&MessageFacts>>::new();
    for message in case.group.messages.iter().filter(|message| message.unsent.is_none()) {
        let Some(call) = message.call else { continue };
        // What a restored disk still had unsaved comes before the new life's messages.
        let is_inherited = message.restored_in == Some(case.run.node(call.node).life());
        if (case.sender_kept(message) || is_inherited) && case.is_running(call.node, case.end) {
            chains.entry(call.node).or_default().push(message);
        }
    }
    let mut unsaved = Vec::new();
    for mut chain in chains.into_values() {
        chain.sort_by_key(|message| message.logged.or(message.replied));
        let due = chain.into_iter().take_while(|message| could_be_saved(case, message));
        unsaved.extend(due.filter(|message| message.saved.is_none() && case.sender_kept(message)));
    }
    unsaved
}

/// Whether two members of its epoch were in reach for long enough: to the end, or for ten seconds.
fn could_be_saved(case: &Case, message: &MessageFacts) -> bool {
    let sealed = message.seals.first().and_then(|seal| seal.reported);
    let since = sealed.map_or(case.end, |(moment, _)| moment.at);
    message.saved.is_some()
        || case.reach.gave_time(since..case.end, |reach| case.has_two_in_reach(message, reach))
}
