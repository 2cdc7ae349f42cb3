//! How long started nodes took to be back in their groups.

use super::{Sample, millis};
use crate::{
    case::{Case, most_common},
    history::{Command, EpochId, Fault, Micros, Node, Phase, Via},
    limits::SECOND_US,
};

#[derive(Default)]
pub struct Rejoins {
    pub ms: Sample,
    pub epochs_behind: Sample,
    pub commits_processed: Sample,
    /// Rejoins that were timed by their epoch alone, because the drill gave the node no message.
    pub without_probe: u64,
}

impl Rejoins {
    pub fn measure(&mut self, case: &Case) {
        let after_set_up = case.run.began(Phase::Load)..case.end;
        for (at, fault) in case.run.faults.iter().filter(|(at, _)| after_set_up.contains(at)) {
            let Fault::Start(nodes) = fault else { continue };
            for &node in nodes.iter().filter(|&&node| case.seats.is_member(node, *at)) {
                self.measure_one(case, node, *at);
            }
        }
    }

    /// Leaves out a rejoin that a fault or a removal cut short. One that merely never finished
    /// counts at its age at the end.
    fn measure_one(&mut self, case: &Case, node: Node, started: Micros) -> Option<()> {
        let others: Vec<Node> = case.seats.members(started).filter(|&m| m != node).collect();
        let goal = others_epoch(case, node, &others, started, started)?;
        let alone = case.reach.first_break(started..case.end, |reach| {
            others.iter().any(|&other| reach.joins(node, other))
        });
        let cut_short = alone.unwrap_or(Micros::MAX).min(case.seats.until(node, started)?);

        let caught_up = case.changes(started, cut_short.min(case.end)).into_iter().find(|&at| {
            let own = case.group.view(node, at).claim();
            own.is_some() && own == others_epoch(case, node, &others, started, at)
        });
        let caught_up = caught_up.unwrap_or(case.end);
        let probe = case.group.messages.iter().find(|message| {
            message.call.is_some_and(|call| {
                matches!(call.command, Command::Probe(_))
                    && call.node == node
                    && (started..cut_short).contains(&call.made.at)
            })
        });
        let heard = probe.map(|probe| probe.showings.first().map_or(case.end, |first| first.at));
        let back = caught_up.max(heard.unwrap_or(0));
        if back > cut_short {
            return None;
        }

        let views = case.group.views_from(node, started).iter();
        let entries =
            views.filter(|view| !view.replayed && (started..=caught_up).contains(&view.since));
        // Each entry is one step, which takes in one commit.
        let processed =
            entries.filter(|view| matches!(view.via, Some(Via::Followed | Via::Joined)));
        self.ms.add(millis(back - started));
        self.epochs_behind.add(goal.0.saturating_sub(last_height(case, node, started)) as f64);
        self.commits_processed.add(processed.count() as f64);
        self.without_probe += u64::from(probe.is_none());
        Some(())
    }
}

/// The epoch that most of the members in reach are in. Nodes that were started together are
/// equally behind, so they count only if there is nobody else.
fn others_epoch(
    case: &Case,
    node: Node,
    others: &[Node],
    started: Micros,
    at: Micros,
) -> Option<EpochId> {
    let reach = case.reach.at(at);
    let before = case.run.mesh.at(started.saturating_sub(SECOND_US));
    let in_reach = others.iter().copied().filter(|&other| reach.joins(node, other));
    let claim = |other| case.group.view(other, at).claim();
    most_common(in_reach.clone().filter(|&other| before.is_running(other)).filter_map(claim))
        .or_else(|| most_common(in_reach.filter_map(claim)))
}

/// The height of the last epoch that was on the node's disk or, if that was wiped, that it was in.
fn last_height(case: &Case, node: Node, started: Micros) -> u64 {
    let Some(log) = case.group.logs.get(&node) else { return 0 };
    let facts = case.run.node(node);
    let before = started.saturating_sub(1);
    let backup = facts.restored_from(facts.life_at(started));
    let as_of = backup.filter(|_| log.view_at(before).epoch.is_none()).unwrap_or(before);
    log.views_until(as_of).iter().rev().find_map(|view| view.epoch).map_or(0, |epoch| epoch.0)
}
