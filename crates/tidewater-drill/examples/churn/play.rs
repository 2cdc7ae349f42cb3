//! The commands and faults of a history.

use tidewater_core::{
    PersonId,
    api::{self, Standing, UpdateKind},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
};

use crate::run::{Asked, Run};

/// Plays it. In the end the mesh is whole, and every node runs that can.
pub fn play(run: &mut Run) {
    if run.options.split {
        play_long_split(run)
    } else {
        play_faults(run)
    }
    run.log("** quiet".into());
    run.mesh.heal();
    for node in 0..run.nodes {
        if run.mesh.node(node).is_none() && !run.is_destroyed(node) {
            run.inflict(node, NodeFault::Start);
        }
    }
}

fn play_faults(run: &mut Run) {
    let (mut backups, pace_ms) = (Vec::new(), run.rng.choice([100, 500, 1500]).unwrap());
    let steps = run.rng.usize(10..=run.options.steps);
    let rarity = run.rng.choice([30, 60, 120]).unwrap();
    for _ in 0..steps {
        let (node, has_disks) = (run.rng.u32(..run.nodes), run.options.disks);
        let is_running = run.mesh.node(node).is_some();
        match run.rng.u8(..rarity) {
            0 | 1 => {
                let count = run.rng.u8(2..=3);
                split(run, count);
            }
            2 => {
                run.log("** heal".into());
                run.mesh.heal();
            }
            _ if run.is_destroyed(node) => {}
            3 if is_running => run.inflict(node, NodeFault::PowerLoss),
            4 if has_disks => run.inflict(node, NodeFault::Wipe),
            5 | 6 if has_disks => {
                backups.push(node);
                run.inflict(node, NodeFault::Backup);
            }
            7 | 8 if backups.contains(&node) => run.inflict(node, NodeFault::Restore),
            9 if run.options.deaths => run.inflict(node, NodeFault::Destroy),
            10..=25 if !is_running => run.inflict(node, NodeFault::Start),
            _ => act(run, None),
        }
        let wait = run.rng.u64(..pace_ms);
        run.pass(wait);
    }
}

fn play_long_split(run: &mut Run) {
    let sides = split(run, 2);
    for _ in 0..run.rng.usize(run.options.steps / 4..=run.options.steps) {
        let keeps_to_its_side = run.rng.u8(..10) < 7;
        act(run, Some(&sides[..]).filter(|_| keeps_to_its_side));
        let wait = run.rng.u64(..400);
        run.pass(wait);
    }
    run.pass(3000);
}

fn split(run: &mut Run, count: u8) -> Vec<NodeSet> {
    let lots: Vec<_> = (0..run.nodes).map(|_| run.rng.u8(..count)).collect();
    let side = |side| (0..run.nodes).filter(|&it| lots[it as usize] == side).collect();
    let sides: Vec<NodeSet> = (0..count).map(side).collect();
    run.log(format!("** split {}", sides.iter().map(|it| format!("[{it}]")).collect::<String>()));
    run.mesh.partition(sides.clone());
    sides
}

/// Some member gives its node a command. If there are `sides`, that is about someone on its own.
fn act(run: &mut Run, sides: Option<&[NodeSet]>) {
    let mut seated = Vec::from_iter(run.views());
    seated.retain(|(_, view)| view.standing != Standing::Out);
    let Some((by, api::Group { id: group, members, .. })) = run.rng.choice(seated) else { return };
    let members: Vec<_> = members.iter().map(|it| it.id).collect();
    let side = sides.and_then(|sides| sides.iter().find(|side| side.contains(by)));
    let is_near = |&it: &NodeIndex| side.is_none_or(|side| side.contains(it));
    let guests: Vec<_> = (0..run.nodes).filter(is_near).collect();
    let guest = guests[run.rng.u32(..guests.len() as u32) as usize];
    let near: Vec<_> = members.iter().copied().filter(|&it| is_near(&run.index(it))).collect();
    let (me, whom) = (run.mesh.person(by), run.rng.choice(near).expect("it is a member"));
    let mut admins: Vec<PersonId> = members.clone();
    admins.retain(|&it| it == me || run.rng.bool());
    admins.truncate(if run.rng.u8(..6) == 0 { 0 } else { usize::MAX });
    let (card, guest) = (run.mesh.card(guest), run.mesh.person(guest));
    let (kind, id) = match run.rng.u8(..20) {
        0..=6 if !members.contains(&guest) => {
            let ids = run.mesh.call(by, |it, now| it.add(now, group, &[card]));
            (UpdateKind::Join(guest), ids.map(|ids| ids.map(|ids| ids[0])))
        }
        7..=10 if members.len() > 3 => {
            (UpdateKind::Remove(whom), run.mesh.call(by, |it, now| it.remove(now, group, whom)))
        }
        11 => (UpdateKind::Refresh, run.mesh.call(by, |it, now| it.refresh(now, group))),
        12 => {
            let done = run.mesh.call(by, |it, now| it.rename(now, group, "other"));
            return run.log(format!("n{by} CALL rename {done:?}"));
        }
        13..=15 if run.options.admins => {
            let done = run.mesh.call(by, |it, now| it.choose_admins(now, group, &admins));
            return run.log(format!("n{by} CALL admins {admins:?} {done:?}"));
        }
        16 if run.options.admins => {
            let done = run.mesh.call(by, |it, now| it.claim_admin(now, group));
            return run.log(format!("n{by} CALL claim {done:?}"));
        }
        _ => return run.send(by).map_or((), drop),
    };
    run.log(format!("n{by} CALL {kind:?} {id:?}"));
    let at = run.mesh.now();
    run.updates.extend(id.and_then(Result::ok).map(|id| Asked { at, by, what: (id, kind) }));
}
