//! A box has what its users are told that it has, and someone goes to fetch that.

use tidewater_core::api::CarrierState;
use tidewater_drill::{link::Layout, sim::Hardware};

use super::*;
use crate::numbered;

fn is_with_carrier(mesh: &mut Script, by: NodeIndex, group: GroupId, id: MessageId) -> bool {
    mesh.call(by, |node, _| node.is_with_carrier(group, id)).unwrap()
}

fn exchange(mesh: &mut Script, node: NodeIndex) -> CarrierState {
    mesh.call(node, |node, now| node.visit_carriers(now));
    while mail(mesh, node).carriers[0].state == CarrierState::Visiting {
        mesh.run_for(ms(100));
    }
    mail(mesh, node).carriers[0].state
}

/// Member 0 is beside the box, which is node 2, and member 1 is away.
fn beside_a_box() -> (Script, GroupId) {
    let (mut mesh, group) = team(start(3), 2);
    mesh.partition([[0, 2].into(), NodeSet::from([1])]);
    appoint(&mut mesh, 2, 0..2);
    // That is on each disk once it has written something else.
    (0..2).for_each(|it| {
        mesh.command(it, |node, now| node.rename(now, group, &numbered(it as usize, 8)))
    });
    mesh.run_for(secs(15));
    (mesh, group)
}

/// Member 1 takes the place of member 0.
fn swap(mesh: &mut Script) {
    mesh.inflict(0, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(30));
    exchange(mesh, 1);
    mesh.run_for(secs(10));
}

#[test]
fn a_box_with_room_keeps_more_than_a_share_of_one_users_messages() {
    let mut mesh = start(3);
    let groups = [(); 3].map(|()| mesh.create_group(0..2));
    groups.iter().for_each(|&it| mesh.command(1, |node, now| node.accept(now, it)));
    mesh.run_for(secs(10));
    mesh.partition([[0, 2].into(), NodeSet::from([1])]);
    appoint(&mut mesh, 2, 0..2);
    for count in 0..750 {
        groups.iter().for_each(|&it| _ = mesh.send(0, it, &numbered(count, 16_000)));
        mesh.run_for(ms(200));
    }
    exchange(&mut mesh, 0);
    swap(&mut mesh);
    assert_eq!(groups.map(|it| mesh.inbox(1, it).len()), [750; 3]);
}

#[test]
fn a_box_on_a_short_disk_takes_others_mail_in_place_of_what_is_beyond_a_share() {
    let (mut mesh, group) = team(start(5), 2);
    let noisy = [(); 3].map(|()| mesh.create_group(3..5));
    mesh.inflict(4, NodeFault::Kill);
    mesh.partition([[0, 2, 3].into(), NodeSet::from([1])]);
    appoint(&mut mesh, 2, [0, 1, 3]);
    for count in 0..750 {
        noisy.iter().for_each(|&it| _ = mesh.send(3, it, &numbered(count, 16_000)));
        mesh.run_for(ms(200));
    }
    exchange(&mut mesh, 3);
    mesh.inflict(3, NodeFault::Kill);
    mesh.call(2, |node, _| node.set_spare_bytes(32 << 20));
    mesh.send(0, group, "still room");
    assert_eq!(exchange(&mut mesh, 0), CarrierState::Visited);
    swap(&mut mesh);
    assert_eq!(mesh.inbox(1, group), ["still room"]);
}

#[test]
fn a_message_that_a_box_has_dropped_is_left_again() {
    let (mut mesh, group) = beside_a_box();
    let id = mesh.send(0, group, "first");
    exchange(&mut mesh, 0);
    // The inventory of the later visit outlasts the message.
    mesh.inflict(1, NodeFault::Kill);
    for days in [13, 2] {
        mesh.inflict(0, NodeFault::Pause);
        suspend(&mut mesh, 2..3, days);
        mesh.run_for(secs(20));
        mesh.inflict(0, NodeFault::Resume);
        mesh.run_for(secs(20));
        exchange(&mut mesh, 0);
    }
    assert!(is_with_carrier(&mut mesh, 0, group, id));
    mesh.inflict(0, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Start);
    mesh.heal();
    // Its own mail keys have not aged, since it was off.
    mesh.wait_for(secs(90), |mesh| mesh.inbox(1, group) == ["first"]);
}

#[test]
fn a_message_that_could_be_sealed_to_nobody_is_not_said_to_be_in_a_box() {
    let mut mesh = start(4);
    let group = mesh.create_group([0]);
    mesh.partition([[0, 3], [1, 2]]);
    appoint(&mut mesh, 3, [0]);
    (1..3).for_each(|it| _ = mesh.add(0, group, it));
    mesh.run_for(secs(20));
    let id = mesh.send(0, group, "help");
    mesh.run_for(secs(70));
    exchange(&mut mesh, 0);
    assert_eq!(mesh.delivery(0, group, id).state, tidewater_core::api::DeliveryState::Sent);
    assert!(!is_with_carrier(&mut mesh, 0, group, id));
}

#[test]
fn a_message_is_still_said_to_be_in_a_box_after_its_senders_restart_and_not_once_that_is_closed() {
    let (mut mesh, group) = beside_a_box();
    let id = mesh.send(0, group, "help");
    exchange(&mut mesh, 0);
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Kill);
    exchange(&mut mesh, 0);
    assert!(is_with_carrier(&mut mesh, 0, group, id));
    mesh.command(2, |node, now| node.set_carrying(now, false));
    assert_eq!(exchange(&mut mesh, 0), CarrierState::Closed);
    assert!(!is_with_carrier(&mut mesh, 0, group, id));
}

#[test]
fn a_box_that_is_restarted_at_any_moment_of_a_visit_is_not_called_full() {
    for moment in 0..30 {
        let (mut mesh, group) = beside_a_box();
        exchange(&mut mesh, 0);
        mesh.command(0, |node, now| {
            let file = node.sealer(group, None)?.seal("photo", &[], &vec![0; 250_000])?;
            node.visit_carriers(now);
            node.send_file(now, file, Content::default(), &[], None)
        });
        mesh.run_for(ms(20 * moment));
        mesh.restart(2, NodeFault::Kill);
        for _ in 0..300 {
            mesh.run_for(ms(100));
            assert_ne!(mail(&mesh, 0).carriers[0].state, CarrierState::Full, "moment {moment}");
        }
        assert!(mail(&mesh, 2).bag.unwrap().bytes > 250_000, "moment {moment}");
    }
}

#[test]
fn a_camp_visits_its_box_though_senior_members_who_do_not_use_it_are_in_reach() {
    // The box has never heard of them, or else is no colleague of theirs.
    for is_enrolled in [true, false] {
        let ([one, other, caller, the_box], seniors, mut mesh) = ([0, 1, 2, 3], 12..16, start(16));
        is_enrolled.then(|| mesh.enrol(0..16, [seniors.start]));
        let group = mesh.create_group(seniors.clone());
        mesh.run_for(secs(5));
        for member in [one, other, caller] {
            mesh.add(seniors.start, group, member);
            mesh.run_for(secs(5));
            mesh.command(member, |node, now| node.accept(now, group));
        }
        mesh.create_group([one, the_box]);
        mesh.run_for(secs(5));
        appoint(&mut mesh, the_box, [caller]);
        mesh.wait_for(secs(70), |mesh| !mail(mesh, one).carriers.is_empty());
        let all_but = |these: &[_]| NodeSet::from_iter((0..16).filter(|it| !these.contains(it)));
        mesh.partition([[caller, the_box].into(), all_but(&[caller, the_box])]);
        mesh.send(caller, group, "help");
        exchange(&mut mesh, caller);
        mesh.partition([[caller].into(), all_but(&[caller])]);
        mesh.inflict(caller, NodeFault::Kill);
        mesh.wait_for(secs(90), |mesh| mesh.inbox(other, group) == ["help"]);
    }
}

#[test]
fn a_camp_visits_a_box_that_is_a_member_though_its_senior_members_are_on_another_subnet() {
    let scenario = "seed = 1\nnodes = 8\nduration_s = 1\nlink = { delay_ms = 2 }
        cells = [
          { name = 'base', nodes = '0..4' },
          { name = 'camp', nodes = '4..8', parent = 'base', uplink = { kbit_s = 10000, delay_ms = 10, queue_ms = 200 } },
        ]";
    let ([one, caller, the_box], layout) = ([4, 6, 7], Layout::of(&scenario.parse().unwrap()));
    let mut mesh = Script::start_on(layout, Hardware::FAST);
    let group = mesh.create_group(0..4);
    for member in 4..7 {
        mesh.run_for(secs(5));
        mesh.add(0, group, member);
        mesh.run_for(secs(5));
        mesh.command(member, |node, now| node.accept(now, group));
    }
    mesh.create_group(NodeSet::from([one, 0, 1, 2, 3, the_box]));
    mesh.run_for(secs(5));
    mesh.command(one, |node, now| {
        node.groups().into_iter().try_for_each(|it| node.accept(now, it))
    });
    appoint(&mut mesh, the_box, [caller]);
    mesh.wait_for(secs(70), |mesh| !mail(mesh, one).carriers.is_empty());
    mesh.partition([0..6, 6..8]);
    mesh.send(caller, group, "help");
    exchange(&mut mesh, caller);
    mesh.inflict(caller, NodeFault::Kill);
    mesh.heal();
    mesh.wait_for(secs(90), |mesh| mesh.inbox(one, group) == ["help"]);
}

#[test]
fn a_node_that_loses_its_disk_still_uses_the_box_that_its_user_has_named() {
    let (mut mesh, _) = beside_a_box();
    mesh.keep_papers(0);
    for fault in [NodeFault::Wipe, NodeFault::Kill] {
        mesh.restart(0, fault);
        mesh.run_for(secs(10));
        let carriers = mail(&mesh, 0).carriers.into_iter().map(|it| (it.id, it.is_named, it.state));
        assert_eq!(Vec::from_iter(carriers), [(mesh.person(2), true, CarrierState::Visited)]);
    }
}
