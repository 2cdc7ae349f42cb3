//! A backlog comes whole, however long it is and whatever breaks into it.

use test_case::test_matrix;
use tidewater_core::{GroupId, api::MAX_TEXT_BYTES};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault},
    sim::Script,
};

use crate::{handovers::accepted, has, ms, secs};

const AWAY: NodeIndex = 3;

#[test_matrix(1..=12)]
fn a_backlog_goes_on_after_its_holders_have_stalled(seed: u64) {
    let link = LinkKeys { delay_ms: Some(2.0), node_kbit_s: Some(8000.0), ..LinkKeys::default() };
    let mut mesh = Script::start_with(seed, 4, link);
    let groups = [(); 6].map(|()| mesh.create_group(0..4));
    for group in groups {
        (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    }
    mesh.run_for(secs(5));
    mesh.inflict(AWAY, NodeFault::Kill);
    for at in 0..3000 {
        mesh.send(0, groups[at % groups.len()], &"Report. ".repeat(100));
        mesh.run_for(ms(2));
    }
    mesh.run_for(secs(10));
    mesh.inflict(2, NodeFault::Kill);
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.wait_for(secs(30), |mesh| {
        groups.iter().any(|&it| mesh.group(AWAY, it).unwrap().to_go > 0)
    });
    for _ in 0..3 {
        mesh.run_for(ms(100 + 50 * seed));
        (0..2).for_each(|it| mesh.inflict(it, NodeFault::Pause));
        mesh.run_for(secs(4));
        (0..2).for_each(|it| mesh.inflict(it, NodeFault::Resume));
    }
    mesh.run_for(secs(25));
    assert_eq!(groups.map(|it| mesh.inbox(AWAY, it).len()), [500; 6]);
}

/// Node 0 writes over one and a half rations while a member with a small disk is off. That comes back to one holder.
fn return_to(holder: NodeIndex, spare_mb: u64) -> (Script, GroupId) {
    let (mut mesh, group) = accepted(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(AWAY, NodeFault::Kill);
    let text = String::from_iter(('\u{4e00}'..).take(MAX_TEXT_BYTES / 3));
    for _ in 0..COUNT {
        mesh.send(0, group, &text);
        mesh.run_for(ms(100));
    }
    mesh.run_for(secs(10));
    (0..3).filter(|&it| it != holder).for_each(|it| mesh.inflict(it, NodeFault::Pause));
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.call(AWAY, |node, _| node.set_spare_bytes(spare_mb << 20));
    mesh.run_for(secs(300));
    (mesh, group)
}

const COUNT: usize = (54 << 20) / MAX_TEXT_BYTES;

#[test_matrix([0, 1])]
fn a_long_backlog_is_no_flood_on_a_small_disk(holder: NodeIndex) {
    let (mut mesh, group) = return_to(holder, 400);
    assert_eq!(mesh.inbox(AWAY, group).len(), COUNT);
    mesh.inflict(1 - holder, NodeFault::Resume);
    mesh.run_for(secs(20));
    mesh.send(0, group, "and now");
    mesh.wait_for(secs(1), |mesh| has(mesh, AWAY, group, "and now"));
    assert_eq!(mesh.group(AWAY, group).unwrap().flooding, []);
}

#[test]
fn what_a_ration_holds_back_is_still_to_go() {
    let (mut mesh, group) = return_to(0, 8);
    for _ in 0..20 {
        mesh.run_for(ms(700));
        let (shown, to_go) =
            (mesh.inbox(AWAY, group).len(), mesh.group(AWAY, group).unwrap().to_go);
        assert!(shown < COUNT && to_go > 0, "{shown} of {COUNT}, and {to_go} to go");
    }
}
