//! What a group spends on coming together again.

use tidewater_drill::{
    director::Log,
    scenario::{NodeFault, Scenario},
    sim,
};

use crate::{is_frame, secs, settled, tap};

#[test]
fn members_whom_a_jammer_had_left_alone_do_not_each_pass_every_message_to_every_other() {
    let scenario: Scenario =
        include_str!("../../../../scenarios/jams/jammer.toml").parse().unwrap();
    let (log, _) = sim::run(&scenario, Log::in_memory(), |_| ()).unwrap();
    let air = log.close().unwrap().unwrap().finish().unwrap().air;
    assert!(air.bytes < 25_000_000, "{} bytes", air.bytes);
}

#[test]
fn a_guest_asks_only_once_for_an_epoch_that_does_not_list_it() {
    let (mut mesh, group) = settled(3, 2);
    mesh.inflict(1, NodeFault::Destroy);
    mesh.restart(0, NodeFault::Kill);
    let frames = tap(&mut mesh, 0);
    mesh.add(0, group, 2);
    mesh.run_for(secs(10));
    let asks = frames.try_iter().filter(|frame| is_frame(frame, "ask epoch")).count();
    assert!(asks <= 2, "{asks} requests");
}
