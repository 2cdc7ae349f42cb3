//! The rules that hold once the mesh is whole and quiet.

use std::collections::BTreeMap;

use tidewater_core::api::{DeliveryState, Happening, Standing, UpdateKind, UpdateState};
use tidewater_drill::NodeIndex;

use crate::run::Run;

pub fn judge(run: &mut Run) {
    check_rest(run);
    check_both_sides_say_so(run);
    // One side's removals can put more people with the other.
    (0..3).for_each(|_| remove_the_parted(run));
    claim_to_remove_the_parted(run);
    let_in_the_doubted(run);
    check_standings(run);
    // A node may name more people once the first have been passed over.
    (0..3).for_each(|_| pass_over_the_unheard(run));
    let_in_own_guests(run);
    check_updates(run);
    withdraw_removals(run);
    check_sending(run);
    check_readers(run);
}

/// After a long split, members enter no new epoch from the tenth second on. And a minute after
/// anything, nobody has news of seats or epochs, nor writes much.
fn check_rest(run: &mut Run) {
    let epochs = |run: &Run| -> Vec<_> {
        run.views().into_iter().filter_map(|(node, it)| Some((node, it.epoch?.id))).collect()
    };
    run.pass(10_000);
    let first = epochs(run);
    run.pass(40_000);
    if run.options.split && epochs(run) != first {
        run.fail("late", String::new());
    }
    let news = |run: &Run| {
        let counts = run.views().into_iter().map(|(node, view)| {
            // Those who are out hear of the last few updates at leisure.
            let weight = if view.standing == Standing::Out { 1 } else { 20 };
            weight * run.mesh.events(node, run.group).len()
        });
        counts.sum::<usize>()
    };
    let rows = |run: &Run| (0..run.nodes).map(|it| run.mesh.disk(it).rows().len()).sum::<usize>();
    let (told, written) = (news(run), rows(run));
    run.pass(10_000);
    if rows(run) > written + 100 {
        run.fail("writes_without_end", format!("{} rows in 10 s", rows(run) - written));
    }
    if news(run).abs_diff(told) >= 20 {
        run.fail("restless", String::new());
    }
}

/// Whoever is said to be with the other side, and has a seat there, knows of the schism too.
fn check_both_sides_say_so(run: &mut Run) {
    for (node, view) in run.views() {
        for other in Vec::from_iter(view.parted.iter().map(|&it| run.index(it))) {
            if [node, other]
                .iter()
                .any(|&it| run.mesh.standing(it, run.group) == Some(Standing::Member))
            {
                run.fail("silent_schism", format!("n{node} and n{other}"));
            }
        }
    }
}

/// Each user removes those who are said to be with the other side of a schism.
fn remove_the_parted(run: &mut Run) {
    let (group, mut is_anyone_parted) = (run.group, false);
    for (node, view) in run.views() {
        for person in view.parted {
            if run.mesh.agree(group, [node, run.index(person)]) {
                run.fail("not_parted", format!("n{node} is with n{}", run.index(person)));
            }
            let done = run.mesh.call(node, |node, now| node.remove(now, group, person));
            run.log(format!("n{node} CALL remove the parted {person:?} {done:?}"));
            is_anyone_parted = true;
        }
    }
    run.pass(10_000 * u64::from(is_anyone_parted));
}

/// Where no admin has done so, the users claim to be one.
fn claim_to_remove_the_parted(run: &mut Run) {
    let group = run.group;
    for node in run.running() {
        if run.mesh.group(node, group).is_some_and(|view| !view.parted.is_empty()) {
            let done = run.mesh.call(node, |node, now| node.claim_admin(now, group));
            run.log(format!("n{node} CALL claim {done:?}"));
            run.pass(3_630_000);
            remove_the_parted(run);
        }
    }
}

/// A node takes nothing from a member whom it doubts, until its user has answered. So users do, where that keeps two apart.
fn let_in_the_doubted(run: &mut Run) {
    let (group, mut has_answered) = (run.group, false);
    for (node, view) in run.views() {
        let is_apart = |&it: &_| {
            let other = run.index(it);
            run.mesh.node(other).is_some() && !run.mesh.agree(group, [node, other])
        };
        if view.standing == Standing::Member && view.doubted.iter().any(is_apart) {
            let done = run.mesh.call(node, |node, now| node.let_in(now, group, &view.doubted));
            run.log(format!("n{node} CALL let in the doubted {done:?}"));
            has_answered = true;
        }
    }
    run.pass(10_000 * u64::from(has_answered));
}

/// A member is in one epoch with all whom it lists, unless it says that its join was refused.
fn check_standings(run: &mut Run) {
    for (node, view) in run.views() {
        let (group, standing, roster) =
            (run.group, view.standing, run.mesh.roster(node, run.group));
        let epoch = view.epoch.map(|it| it.id);
        run.log(format!("n{node} END {standing:?} [{roster}] {epoch:?} {:?}", view.authority));
        match standing {
            Standing::Out | Standing::Refused => continue,
            Standing::Member | Standing::Schism => {}
            Standing::Stranded => run.fail("stranded", format!("n{node}")),
            Standing::Joining => run.fail("joining", format!("n{node}")),
        }
        let differs =
            |&it: &NodeIndex| run.mesh.node(it).is_some() && !run.mesh.agree(group, [node, it]);
        if let Some(other) = roster.iter().find(differs) {
            let theirs = run.mesh.standing(other, group);
            run.fail("apart", format!("n{node} {standing:?} lists n{other} {theirs:?}"));
        }
    }
}

/// Each user who is asked about an invitation of their own stands by it.
fn let_in_own_guests(run: &mut Run) {
    let group = run.group;
    for node in run.views().into_keys() {
        let reports =
            run.mesh.node(node).and_then(|it| it.0.updates(group).ok()).unwrap_or_default();
        let pending = || reports.iter().filter(|it| it.state == UpdateState::Pending);
        let mut guests =
            run.mesh.group(node, group).map(|it| it.waiting_singly).unwrap_or_default();
        guests.retain(|&guest| pending().any(|it| it.kind == UpdateKind::Join(guest)));
        if !guests.is_empty() {
            let done = run.mesh.call(node, |node, now| node.let_in(now, group, &guests));
            run.log(format!("n{node} CALL let in {guests:?} {done:?}"));
            run.pass(10_000);
        }
    }
}

/// No update is pending. Whoever was removed and not invited since is out, or is asked about.
fn check_updates(run: &mut Run) {
    let views = run.views();
    for asked in run.updates.clone() {
        let (by, (id, kind)) = (asked.by, &asked.what);
        let node = run.mesh.node(by).filter(|_| run.remembers(&asked));
        let reports = node.and_then(|it| it.0.updates(run.group).ok()).unwrap_or_default();
        let Some(report) = reports.iter().find(|it| it.id == *id) else { continue };
        let view = &views[&by];
        match (report.state, kind) {
            (UpdateState::Pending, _) => run.fail("pending", format!("n{by} {id:?} {kind:?}")),
            (UpdateState::Applied, &UpdateKind::Remove(whom)) => {
                let mut later = run.updates.iter().filter(|it| it.at >= asked.at);
                if view.standing == Standing::Member
                    && whom != run.mesh.person(by)
                    && view.members.iter().any(|it| it.id == whom)
                    && !view.questions.contains(&whom)
                    && !later.any(|it| it.what.1 == UpdateKind::Join(whom))
                {
                    let case = format!("n{by} {id:?} of n{}", run.index(whom));
                    run.fail("removal_had_no_effect", case);
                }
            }
            _ => {}
        }
    }
}

/// A node that has lost its disk waits for its user to do so, but never for a member who is with it.
fn pass_over_the_unheard(run: &mut Run) {
    let group = run.group;
    for (node, view) in run.views() {
        for person in view.unheard {
            let theirs = run.mesh.standing(run.index(person), group);
            if theirs == Some(Standing::Member) && run.mesh.agree(group, [node, run.index(person)])
            {
                run.fail("unheard", format!("n{node} waits for n{}", run.index(person)));
            }
            let done = run.mesh.call(node, |node, now| node.pass_over(now, group, person));
            run.log(format!("n{node} CALL pass over {person:?} {done:?}"));
        }
    }
    run.pass(10_000);
}

/// Each user lets those stay whom they are asked about.
fn withdraw_removals(run: &mut Run) {
    let group = run.group;
    for (node, view) in run.views() {
        for person in view.questions {
            run.mesh.call(node, |node, now| node.withdraw(now, group, person));
        }
        if !view.doubted.is_empty() {
            run.mesh.call(node, |node, now| node.let_in(now, group, &view.doubted));
        }
    }
}

/// A member who has company can write.
fn check_sending(run: &mut Run) {
    let (group, mut views) = (run.group, run.views());
    views.retain(|_, view| matches!(view.standing, Standing::Member | Standing::Schism));
    let sent: Vec<_> = views.into_keys().filter_map(|by| Some((by, run.send(by)?))).collect();
    run.pass(20_000);
    for (by, id) in sent {
        let has_company =
            run.mesh.roster(by, group).iter().any(|it| it != by && run.mesh.node(it).is_some());
        if let DeliveryState::Waiting(why) = run.mesh.delivery(by, group, id).state
            && has_company
        {
            let unheard = run.mesh.group(by, group).map(|it| it.unheard);
            run.fail("waiting", format!("n{by} {why:?} for {unheard:?}"));
        }
    }
}

/// A message whose sender kept its disk has come to everyone in its epoch.
fn check_readers(run: &mut Run) {
    let (group, views) = (run.group, run.views());
    let given = |node| {
        let events = run.mesh.events(node, group);
        (node, events.iter().filter_map(Happening::message).map(|it| it.id).collect())
    };
    let given: BTreeMap<_, Vec<_>> = run.running().into_iter().map(given).collect();
    for asked in run.messages.clone() {
        let (by, id) = (asked.by, asked.what);
        // A power cut may have taken a command that was not yet synced, and so not yet answered.
        let node = run.mesh.node(by).filter(|_| run.remembers(&asked));
        let Some(sent) = node.and_then(|it| it.0.delivery(group, id).ok()) else { continue };
        let Some(roster) = sent.epoch.and_then(|epoch| run.rosters.get(&epoch)) else { continue };
        // Nobody can know that someone who is out has lost their disk.
        let is_owed = |it: &NodeIndex| {
            !run.losses.contains_key(it)
                || views.get(it).is_some_and(|it| it.standing != Standing::Out)
        };
        let mut readers = roster.iter().map(|&it| run.index(it)).filter(is_owed);
        if let Some(reader) = readers.find(|it| !given[it].contains(&id)) {
            let standing = run.mesh.standing(reader, group);
            let case = format!("{id:?} {:?} of n{by} to n{reader} {standing:?}", sent.state);
            run.fail("never_shown", case);
        }
    }
}
