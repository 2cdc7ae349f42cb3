//! Orders and their acknowledgements.

use tidewater_drill::{scenario::LinkKeys, sim::Script};

use super::{appoint, cross, mail, order, roll_call, seed, start, team, two_camps};
use crate::{held, reference_link, secs};

#[test]
fn an_order_and_its_acknowledgements_cross_by_a_colleague_who_only_walks_between_the_camps() {
    let mut mesh = Script::start_with(seed(), 7, reference_link());
    mesh.enrol(0..7, [0]);
    let (mut mesh, group) = team(mesh, 6);
    mesh.command(6, |node, now| node.set_carrying(now, true));
    let stop_at = |mesh: &mut Script, camp: [u32; 3], other: [u32; 3]| {
        mesh.partition([camp.into_iter().chain([6]).collect::<super::NodeSet>(), other.into()]);
        for member in camp {
            let card = tidewater_core::identity::Card::from_text(&mesh.card(member)).unwrap();
            let from = mesh.address(member);
            mesh.call(6, |node, now| node.on_nearby(now, &card, from));
        }
        mesh.run_for(secs(30));
        mesh.partition([0..3, 3..6, 6..7]);
    };
    let (west, east) = ([0, 1, 2], [3, 4, 5]);
    mesh.partition([0..3, 3..6, 6..7]);
    let id = order(&mut mesh, 1, group, "leave the valley");
    mesh.run_for(secs(600));
    stop_at(&mut mesh, west, east);
    mesh.run_for(secs(600));
    stop_at(&mut mesh, east, west);
    east.into_iter().for_each(|it| mesh.command(it, |node, now| node.acknowledge(now, group, id)));
    mesh.run_for(secs(600));
    stop_at(&mut mesh, east, west);
    mesh.run_for(secs(600));
    stop_at(&mut mesh, west, east);

    assert_eq!(roll_call(&mut mesh, 1, group, id).acknowledged.len(), 3);
    assert_eq!(held(&mesh, 1, group), 4, "each acknowledgement becomes a message once");
}

#[test]
fn an_acknowledgement_is_on_a_stick_that_is_written_straight_after_it() {
    let (mut mesh, group) = two_camps();
    let id = order(&mut mesh, 0, group, "leave the valley");
    cross(&mut mesh, 0, 3);
    mesh.command(3, |node, now| node.acknowledge(now, group, id));
    cross(&mut mesh, 3, 1);
    assert_eq!(roll_call(&mut mesh, 0, group, id).acknowledged, [mesh.person(3)]);
}

#[test]
fn an_acknowledgement_is_on_the_first_stick_though_its_message_needs_a_commit() {
    let (mut mesh, group) = team(start(3), 3);
    let id = order(&mut mesh, 0, group, "leave the valley");
    crate::expiry::keep(&mut mesh, 0, group, Some(86_400));
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..3]);
    mesh.command(2, |node, now| node.acknowledge(now, group, id));
    cross(&mut mesh, 2, 0);
    assert_eq!(roll_call(&mut mesh, 0, group, id).acknowledged, [mesh.person(2)]);
}

#[test]
fn answers_that_were_given_while_the_sender_was_out_cross_by_stick_once_it_is_back() {
    for answers in [&[true][..], &[true, false], &[false, true]] {
        let (mut mesh, group) = team(start(3), 3);
        let id = order(&mut mesh, 0, group, "cross the river");
        let answer = |mesh: &mut Script, can| {
            mesh.run_for(secs(5));
            mesh.command(1, |node, now| match can {
                true => node.acknowledge(now, group, id),
                false => node.decline_order(now, (group, id), "no boat".into(), None).map(drop),
            });
            mesh.run_for(secs(5));
        };
        mesh.run_for(secs(5));
        let (&last, earlier) = answers.split_last().unwrap();
        earlier.iter().for_each(|&can| answer(&mut mesh, can));
        mesh.partition([0..1, 1..3]);
        mesh.remove(2, group, 0);
        answer(&mut mesh, last);
        cross(&mut mesh, 1, 2);
        mesh.add(2, group, 0);
        for (from, to) in [(1, 0), (0, 1), (1, 0)] {
            cross(&mut mesh, from, to);
        }
        let call = roll_call(&mut mesh, 0, group, id);
        assert_eq!(
            if last { call.acknowledged } else { call.unable },
            [mesh.person(1)],
            "{answers:?}"
        );
    }
}

#[test]
fn an_acknowledgement_that_was_taken_back_does_not_become_a_message() {
    let (mut mesh, group) = team(start(2), 2);
    let id = order(&mut mesh, 0, group, "cross the river");
    mesh.run_for(secs(1));
    mesh.partition([0..1, 1..2]);
    mesh.command(1, |node, now| node.acknowledge(now, group, id));
    mesh.command(1, |node, now| node.decline_order(now, (group, id), "no boat".into(), None));
    mesh.run_for(secs(120));
    cross(&mut mesh, 1, 0);
    assert_eq!(roll_call(&mut mesh, 0, group, id).unable, [mesh.person(1)]);
}

fn acknowledge_in_a_jam(members: u32) {
    let (mut mesh, group) =
        team(Script::start_with(seed(), members + 1, reference_link()), members);
    appoint(&mut mesh, members, [0, 1, members - 1]);
    let id = order(&mut mesh, 0, group, "leave the valley");
    mesh.run_for(secs(10));
    mesh.set_link(LinkKeys { node_kbit_s: Some(f64::from(members) / 8.0), ..LinkKeys::default() });
    (1..members).for_each(|it| mesh.command(it, |node, now| node.acknowledge(now, group, id)));
    let mut waited = 0;
    while !roll_call(&mut mesh, 0, group, id).awaited.is_empty() {
        assert!(waited < 300, "the jam does not drain");
        mesh.run_for(secs(1));
        waited += 1;
    }
    assert!(waited > 10, "there was no jam");
    mesh.run_for(secs(60u64.saturating_sub(waited)));
    assert_eq!((0..members).map(|it| held(&mesh, it, group)).max(), Some(1));
    assert_eq!(mail(&mesh, members).bag.unwrap().bundles, 0);
}

#[test]
fn eighty_who_acknowledge_an_order_on_a_jammed_link_cause_no_message_and_no_bundle() {
    acknowledge_in_a_jam(80);
}

#[test]
fn five_hundred_who_acknowledge_an_order_on_a_jammed_link_cause_no_message_and_no_bundle() {
    acknowledge_in_a_jam(500);
}

#[test]
fn a_phones_acknowledgement_is_left_at_the_box_before_the_phone_is_put_away() {
    let mesh = Script::start_with_sleepers(seed(), 3, LinkKeys::default(), (0..2).into());
    let (mut mesh, group) = team(mesh, 2);
    appoint(&mut mesh, 2, 0..2);
    super::wake(&mut mesh, 0);
    let id = order(&mut mesh, 0, group, "leave the valley");
    mesh.run_for(secs(20));
    super::wake(&mut mesh, 1);
    mesh.wait_for(secs(20), |mesh| mesh.inbox(1, group).len() == 1);
    mesh.command(1, |node, now| node.acknowledge(now, group, id));
    mesh.run_for(secs(2));
    super::wake(&mut mesh, 0);
    mesh.run_for(secs(30));
    assert_eq!(roll_call(&mut mesh, 0, group, id).acknowledged, [mesh.person(1)]);
}
