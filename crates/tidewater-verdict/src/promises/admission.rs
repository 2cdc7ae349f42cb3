//! `order`, for calls that a node turns down: a member's send may be turned away for a while, and
//! an update only for a reason that it could be refused for.

use super::{Clause, Findings, Promise, words};
use crate::{
    case::Case,
    facts::{CallFacts, Rejection, View},
    limits::MAX_MEMBERS,
};

pub fn check(case: &Case, findings: &mut Findings) {
    let group = case.group;
    findings.checked(Promise::Order, group.turned_away.len() + group.rejected_updates.len());
    let updates = group.rejected_updates.iter().filter(|update| !has_reason(case, update));
    for Rejection { call, code } in still_turned_away(case).chain(updates) {
        let (node, at, code) = (call.node, case.place(call.made), code.as_deref().unwrap_or(""));
        let (what, command) = (if call.is_send() { " and to the end" } else { "" }, call.command);
        let detail = format_args!("node {node} turned {command:?} away at {at}{what}, as {code}");
        findings.broke(Clause::TurnedAway, &[node], detail);
    }
}

/// How many sends were turned away at least once, other than for want of a seat.
pub fn turned_away(case: &Case) -> usize {
    case.group.turned_away.values().filter(|send| !pleads_no_seat(send)).count()
}

/// The sends that the drill is still repeating, since their nodes have run and been members since.
pub fn still_turned_away<'a>(case: &'a Case) -> impl Iterator<Item = &'a Rejection> {
    case.group.turned_away.values().filter(|Rejection { call, code }| {
        code.is_some() && has_kept_seat(case, call) && !case.run.was_stopped(call.node, call.made)
    })
}

fn has_reason(case: &Case, update: &Rejection) -> bool {
    let call = &update.call;
    let is_full = || {
        let epoch = case.group.view(call.node, call.made.at).epoch;
        update.code.as_deref() == Some("group_full")
            && words::crowd(case, epoch, call.made) >= MAX_MEMBERS
    };
    // A node that stops may take the news of its removal with it, unread.
    let has_lost_seat =
        || !has_kept_seat(case, call) || case.seats.was_lost(call.node, call.made.at);
    (pleads_no_seat(update) && has_lost_seat()) || is_full()
}

fn pleads_no_seat(rejection: &Rejection) -> bool {
    matches!(rejection.code.as_deref(), Some("not_a_member" | "unknown_group"))
}

/// Whether the caller's own log gives it a seat, from the call on.
fn has_kept_seat(case: &Case, call: &CallFacts) -> bool {
    case.group.view(call.node, call.made.at).is_seated()
        && case.group.views_from(call.node, call.made.at).iter().all(View::is_seated)
}
