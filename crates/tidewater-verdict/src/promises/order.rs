//! `order`, for messages: each sender's are shown in send order, and once.
//!
//! A sender's new life answers only for the earlier messages that it had got back before it sent, or
//! that a member in its reach held then.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Clause, Findings, Promise};
use crate::{
    case::Case,
    facts::{Facts, Life, MessageFacts, Moment, Showing},
    history::Node,
};

pub fn check(case: &Case, findings: &mut Findings) {
    for (&reader, log) in &case.group.logs {
        findings.checked(Promise::Order, log.inbox.len());
        for inbox in log.inbox.chunk_by(|a, b| a.0 == b.0) {
            check_one_life(case, reader, inbox, findings);
        }
    }
}

/// An inbox keeps its order across restarts.
pub fn check_inboxes(run: &Facts, findings: &mut Findings) {
    for (node, facts) in (0..).zip(&run.nodes) {
        findings.checked(Promise::Order, facts.rereads.len());
        for (moment, _) in facts.rereads.iter().filter(|(_, same)| !same) {
            let line = moment.line;
            let detail = format_args!("node {node}'s inbox at line {line} is not what was shown");
            findings.broke(Clause::InboxChanged, &[node], detail);
        }
    }
}

fn check_one_life(case: &Case, reader: Node, inbox: &[(Life, u32)], findings: &mut Findings) {
    let mut seen = FxHashSet::default();
    let mut latest = FxHashMap::<(Node, Life), &MessageFacts>::default();
    for &(life, index) in inbox {
        let message = &case.group.messages[index as usize];
        let (id, sender) = (message.id, message.sender);
        let when = |message: &MessageFacts| {
            let own = message.showings.iter().filter(|s| (s.reader, s.life) == (reader, life));
            own.map(|showing| case.time(showing.at)).collect::<Vec<_>>().join(" and ")
        };
        if !seen.insert(index) {
            let at = when(message);
            let detail =
                format_args!("node {reader} was shown node {sender}'s message {id} at {at}");
            findings.broke(Clause::ShownTwice, &[sender, reader], detail);
            continue;
        }
        let Some(call) = message.call else { continue };
        let of_own_life = latest.get(&(sender, call.life)).filter(|later| message.precedes(later));
        let sent_once_back = message.got_back.iter().find_map(|&(back, life)| {
            latest.get(&(sender, life)).filter(|later| later.call.is_some_and(|c| back < c.made))
        });
        let sent_beside_a_holder = || {
            let lives = call.life + 1..=case.run.node(sender).life();
            let mut later = lives.filter_map(|life| latest.get(&(sender, life)));
            later.find(|later| was_at_hand(case, message, later))
        };
        if let Some(later) = of_own_life.or(sent_once_back).or_else(sent_beside_a_holder) {
            let (at, later, later_at) = (when(message), later.id, when(later));
            let detail = format_args!(
                "node {reader} was shown node {sender}'s message {id} at {at}, after its later \
                 message {later} at {later_at}"
            );
            findings.broke(Clause::OutOfOrder, &[sender, reader], detail);
        } else {
            latest.insert((sender, call.life), message);
        }
    }
}

/// Whether a member held an earlier life's message, and was in reach, when a later one was sealed.
fn was_at_hand(case: &Case, earlier: &MessageFacts, later: &MessageFacts) -> bool {
    let Some(call) = later.call else { return false };
    let mut seals = later.seals.iter().filter_map(|seal| seal.reported);
    let Some((Moment { at: by, .. }, _)) = seals.find(|&(_, life)| life == call.life) else {
        return false;
    };
    let life = case.new_life(call.node, call.life);
    earlier.readings().any(|&Showing { at, reader: holder, life: held_in, .. }| {
        case.run.node(holder).last_disk_has((held_in, at), by)
            && case.seats.is_member(holder, by)
            && case.reach.at(by).joins(call.node, holder)
            && (at <= life.first_ran && life.must_hear(holder, by)
                || life.had_time_with(holder, (at, by), by))
    })
}
