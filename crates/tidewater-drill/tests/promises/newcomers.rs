//! Where a message stands whose sender was never shown those before it.

use tidewater_core::{GroupId, api::Standing};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{has, reference_link, secs, settled_on};

/// Three members, to whom node 0 has written fifteen lines. Node 3 is none of them.
fn briefed(seed: u64) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 4, reference_link()), 3);
    brief(&mut mesh, group);
    (mesh, group)
}

fn brief(mesh: &mut Script, group: GroupId) {
    (0..15).for_each(|_| _ = mesh.send(0, group, "briefing"));
    mesh.run_for(secs(5));
}

#[track_caller]
fn assert_stands_last(mesh: &mut Script, group: GroupId, reader: NodeIndex, text: &str) {
    mesh.wait_for(secs(60), |mesh| has(mesh, reader, group, text));
    let events = mesh.events(reader, group);
    let clocks = |is_it: bool| {
        let messages = events.iter().filter_map(|it| it.message());
        messages.filter(|it| (it.content.text == text) == is_it).map(|it| it.clock).max()
    };
    assert!(clocks(true) > clocks(false), "{:?} stands above {:?}", clocks(true), clocks(false));
}

#[test]
fn a_newcomer_who_writes_as_soon_as_it_has_a_seat_stands_below_the_history() {
    for seed in 1..=10 {
        let (mut mesh, group) = briefed(seed);
        mesh.add(0, group, 3);
        mesh.wait_for(secs(30), |mesh| mesh.group(3, group).is_some());
        mesh.send(3, group, "taking water");
        assert_stands_last(&mut mesh, group, 1, "taking water");
    }
}

#[test]
fn a_newcomer_who_has_started_again_with_nobody_in_reach_writes_below_the_history() {
    let (mut mesh, group) = briefed(1);
    mesh.add(0, group, 3);
    mesh.converge(group, 0..4);
    mesh.partition([0..3, 3..4]);
    mesh.restart(3, NodeFault::PowerLoss);
    mesh.run_for(secs(1));
    mesh.send(3, group, "taking water");
    mesh.heal();
    assert_stands_last(&mut mesh, group, 1, "taking water");
}

#[test]
fn someone_who_is_invited_again_writes_below_the_history() {
    for seed in 1..=10 {
        let (mut mesh, group) = briefed(seed);
        mesh.remove(0, group, 2);
        mesh.wait_for(secs(30), |mesh| mesh.standing(2, group) == Some(Standing::Out));
        brief(&mut mesh, group);
        mesh.add(0, group, 2);
        mesh.wait_for(secs(30), |mesh| mesh.standing(2, group) == Some(Standing::Member));
        mesh.send(2, group, "back again");
        assert_stands_last(&mut mesh, group, 1, "back again");
    }
}

#[test]
fn a_newcomer_whose_device_has_lost_its_disk_since_it_gave_its_card_writes_below_the_history() {
    for seed in 1..=10 {
        let (mut mesh, group) = briefed(seed);
        let card = mesh.card(3).parse().unwrap();
        mesh.restart(3, NodeFault::Wipe);
        mesh.run_for(secs(1));
        mesh.command(0, |node, now| node.add(now, group, &[card]));
        mesh.wait_for(secs(30), |mesh| mesh.group(3, group).is_some());
        mesh.send(3, group, "taking water");
        assert_stands_last(&mut mesh, group, 1, "taking water");
    }
}

#[test]
fn someone_who_was_away_for_their_removal_and_has_messages_to_fetch_writes_below_the_history() {
    for seed in 1..=10 {
        let (mut mesh, group) = briefed(seed);
        mesh.inflict(2, NodeFault::Kill);
        brief(&mut mesh, group);
        mesh.remove(0, group, 2);
        mesh.run_for(secs(5));
        brief(&mut mesh, group);
        mesh.add(0, group, 2);
        mesh.run_for(secs(5));
        mesh.inflict(2, NodeFault::Start);
        mesh.wait_for(secs(60), |mesh| mesh.agree(group, 0..3));
        mesh.send(2, group, "back again");
        assert_stands_last(&mut mesh, group, 1, "back again");
    }
}
