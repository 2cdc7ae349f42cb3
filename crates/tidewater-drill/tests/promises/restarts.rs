//! A node that has kept its disk sends beside a dead member, and never needs its user for that.

use tidewater_core::api::{Content, DeliveryState, Standing};
use tidewater_drill::{
    scenario::{Between, LinkKeys, NodeFault, NodeSet},
    sim::Script,
    swarm,
};

use crate::{numbered, secs, settled, settled_on};

/// Eight members share a thin channel, which nodes 1 to 6 keep busy. Node 0 writes one line.
fn write_on_a_busy_channel(is_restarted: bool, is_one_dead: bool) {
    let all = NodeSet::from(0..8);
    let channel = Between {
        a: all.clone(),
        b: all,
        shared_kbit_s: Some(128.0),
        queue_ms: Some(2000.0),
        ..Between::default()
    };
    let link = LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_between(1, 8, link, &[channel]), 8);
    is_one_dead.then(|| mesh.inflict(7, NodeFault::Destroy));
    let mut message = None;
    for second in 0..130 {
        for node in 1..7 {
            let content = Content { text: numbered(second, 500), ..Content::default() };
            // One that is turned away for load is not repeated.
            mesh.call(node, |node, now| node.send(now, group, content, None).ok());
        }
        if second == 10 {
            is_restarted.then(|| mesh.restart(0, NodeFault::Kill));
            message = Some(mesh.send(0, group, "we need a boat"));
        }
        mesh.run_for(secs(1));
    }
    let state = mesh.delivery(0, group, message.unwrap()).state;
    assert_eq!(state, DeliveryState::Saved, "two minutes after it was written");
}

#[test]
fn a_busy_channel_carries_a_line_without_a_restart_or_without_a_dead_member() {
    write_on_a_busy_channel(false, true);
    write_on_a_busy_channel(true, false);
}

#[test]
fn a_plain_restart_beside_a_dead_member_can_send_on_a_busy_channel() {
    write_on_a_busy_channel(true, true);
}

#[test]
fn the_swarms_plain_restarts_send() {
    for seed in [771_000_040, 771_007_447] {
        let trial = swarm::trial(&swarm::scenario(seed).parse().unwrap());
        let stuck = trial.failures.iter().find(|it| it.kind == "NeverSent");
        assert!(stuck.is_none(), "seed {seed}: {stuck:?}");
    }
}

#[test]
fn a_newcomer_that_refreshes_at_once_does_not_take_its_new_key_for_an_earlier_lifes() {
    let (mut mesh, group) = settled(5, 4);
    mesh.inflict(3, NodeFault::Destroy);
    mesh.add(0, group, 4);
    mesh.wait_for(secs(10), |mesh| mesh.standing(4, group) == Some(Standing::Member));
    mesh.command(4, |node, now| node.refresh(now, group));
    let message = mesh.send(4, group, "here I am");
    mesh.wait_for(secs(30), |m| m.delivery(4, group, message).state == DeliveryState::Saved);
}

#[test]
fn someone_who_was_invited_twice_before_hearing_of_it_is_still_a_newcomer() {
    let (mut mesh, group) = settled(5, 4);
    mesh.inflict(3, NodeFault::Destroy);
    mesh.partition([0..4, 4..5]);
    mesh.add(0, group, 4);
    mesh.run_for(secs(2));
    mesh.remove(0, group, 4);
    mesh.run_for(secs(2));
    mesh.add(0, group, 4);
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| mesh.standing(4, group) == Some(Standing::Member));
    let message = mesh.send(4, group, "here I am");
    mesh.wait_for(secs(30), |m| m.delivery(4, group, message).state == DeliveryState::Saved);
}

#[test]
fn a_device_that_keeps_losing_power_as_it_starts_is_not_taken_for_an_image() {
    for lasts_ms in [0, 1, 3, 8, 20, 80] {
        let (mut mesh, group) = settled(5, 5);
        mesh.inflict(4, NodeFault::Destroy);
        for _ in 0..3 {
            mesh.restart(0, NodeFault::PowerLoss);
            mesh.run_for(secs(lasts_ms) / 1000);
        }
        mesh.restart(0, NodeFault::PowerLoss);
        let message = mesh.send(0, group, "with no tap");
        mesh.wait_for(secs(30), |m| m.delivery(0, group, message).state == DeliveryState::Saved);
    }
}
