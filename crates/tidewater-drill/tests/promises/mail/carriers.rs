//! Boxes and couriers.

use tidewater_core::{
    api::{CarrierState, DeliveryState},
    forensics,
};
use tidewater_drill::scenario::NodeFault;

use super::{appoint, carried, cross, goods_in, mail, opened_by, start, team, two_camps, wake};
use crate::{ms, numbered, secs};

#[test]
fn two_who_are_never_awake_together_need_no_tap_after_a_sleep_and_one_after_a_restart() {
    let (mut mesh, group) = team(start(3), 2);
    appoint(&mut mesh, 2, 0..2);
    for (member, text) in [(0, "one"), (1, "two"), (0, "three")] {
        wake(&mut mesh, member);
        mesh.send(member, group, text);
        mesh.run_for(secs(10));
    }
    wake(&mut mesh, 1);
    mesh.restart(1, NodeFault::Kill);
    let id = mesh.send(1, group, "four");
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(1, group), ["one", "three"]);
    assert!(matches!(mesh.delivery(1, group, id).state, DeliveryState::Waiting(_)));
    assert_eq!(mail(&mesh, 1).held_back, [group]);

    mesh.command(1, |node, now| node.pass_over_all(now, group));
    mesh.run_for(secs(10));
    wake(&mut mesh, 0);
    mesh.run_for(secs(4));
    assert_eq!(mesh.inbox(0, group), ["two", "four"]);
}

#[test]
fn two_who_are_never_awake_together_send_five_thousand_messages_each_and_none_is_refused_or_saved()
{
    let (mut mesh, group) = team(start(3), 2);
    appoint(&mut mesh, 2, 0..2);
    let mut ids = Vec::new();
    for turn in 0..20 {
        let member = turn as u32 % 2;
        wake(&mut mesh, member);
        for count in 0..500 {
            ids.push((member, mesh.send(member, group, &numbered(turn / 2 * 500 + count, 8))));
            mesh.run_for(ms(20));
        }
        mesh.run_for(secs(5));
    }
    wake(&mut mesh, 0);
    mesh.run_for(secs(10));

    let all = Vec::from_iter((0..5000).map(|it| numbered(it, 8)));
    assert!((0..2).all(|it| mesh.inbox(it, group) == all));
    assert!(ids.iter().all(|&(by, id)| mesh.delivery(by, group, id).state == DeliveryState::Sent));
    let bytes = mail(&mesh, 2).bag.unwrap().bytes;
    assert!(bytes < 10_000 * 200, "messages have been left twice: {bytes} bytes");
}

#[test]
fn a_node_that_wakes_reads_a_removal_in_the_box_before_it_seals() {
    let (mut mesh, group) = team(start(4), 3);
    appoint(&mut mesh, 3, 0..2);
    mesh.inflict(2, NodeFault::Kill);
    wakes_to_a_removal(mesh, group);
}

fn wakes_to_a_removal(mut mesh: super::Script, group: super::GroupId) {
    wake(&mut mesh, 0);
    mesh.remove_for_cause(0, group, 2);
    mesh.run_for(secs(30));

    wake(&mut mesh, 1);
    mesh.send(1, group, "secret");
    mesh.run_for(secs(10));
    let rosters = forensics::rosters(mesh.disk(1), group);
    assert!(rosters.len() == 1 && rosters.values().all(|it| !it.lists(mesh.person(2))));
}

#[test]
fn a_box_that_is_gone_holds_up_a_waking_node_for_four_seconds_at_most() {
    let (mut mesh, group) = team(start(3), 2);
    appoint(&mut mesh, 2, 0..2);
    wake(&mut mesh, 0);
    mesh.inflict(2, NodeFault::Kill);
    wake(&mut mesh, 1);
    let id = mesh.send(1, group, "anyone?");
    mesh.run_for(ms(4100));
    assert_eq!(mesh.delivery(1, group, id).state, DeliveryState::Sent);
    mesh.wait_for(secs(10), |mesh| mail(mesh, 1).carriers[0].state == CarrierState::OutOfReach);
}

#[test]
fn a_box_keeps_its_mail_through_a_power_cut_and_is_filled_again_after_a_wipe() {
    for fault in [NodeFault::PowerLoss, NodeFault::Wipe] {
        let (mut mesh, group) = team(start(3), 2);
        appoint(&mut mesh, 2, 0..2);
        wake(&mut mesh, 0);
        mesh.send(0, group, "one");
        mesh.run_for(secs(10));
        mesh.restart(2, fault);
        if fault == NodeFault::Wipe {
            mesh.command(2, |node, now| node.set_carrying(now, true));
            mesh.run_for(secs(90));
        }
        wake(&mut mesh, 1);
        mesh.wait_for(secs(30), |mesh| mesh.inbox(1, group) == ["one"]);
    }
}

#[test]
fn a_stick_from_one_camps_box_is_loaded_into_the_others_and_neither_is_a_member() {
    let (mut mesh, group) = two_camps();
    appoint(&mut mesh, 6, [0]);
    appoint(&mut mesh, 7, [3]);
    mesh.send(1, group, "hello");
    mesh.run_for(secs(70));

    let loaded = cross(&mut mesh, 6, 7);
    assert!(loaded.carried > 0 && loaded.carried == loaded.not_for_you);
    mesh.wait_for(secs(70), |mesh| mesh.inbox(5, group) == ["hello"]);
    assert_eq!(cross(&mut mesh, 7, 6).taken, 0);
    assert_eq!(cross(&mut mesh, 7, 6).carried, 0);
}

#[test]
fn a_carriers_disk_and_identity_give_no_text_no_name_and_no_id_of_a_group() {
    let (mut mesh, group) = two_camps();
    appoint(&mut mesh, 6, [0]);
    mesh.command(0, |node, now| node.rename(now, group, "North sector"));
    mesh.send(0, group, "the bridge is out");
    mesh.run_for(secs(70));

    let bundles = carried(&mesh, 6);
    assert_eq!(goods_in(&opened_by(&mesh, 3, group, &bundles)).1, 1);
    assert!(opened_by(&mesh, 6, group, &bundles).is_empty());
    let rows = mesh.disk(6).rows().into_iter().flat_map(|(key, row)| [key, row]);
    for bytes in rows.chain(bundles) {
        for secret in [&group.0[..], b"North sector", b"the bridge", &mesh.person(3).0] {
            assert!(!bytes.windows(secret.len()).any(|it| it == secret));
        }
    }
}

#[test]
fn a_strangers_offer_is_not_taken_up_and_a_colleagues_is() {
    let mut mesh = start(4);
    mesh.enrol(0..3, [2]);
    let (mut mesh, _) = team(mesh, 2);
    for carrier in [2, 3] {
        let card = mesh.card(0);
        mesh.command(carrier, |node, now| node.set_carrying(now, true).and(node.meet(now, &card)));
    }
    mesh.run_for(secs(30));
    assert_eq!(Vec::from_iter(mail(&mesh, 0).carriers.iter().map(|it| it.id)), [mesh.person(2)]);

    mesh.command(2, |node, now| node.set_carrying(now, false));
    mesh.wait_for(secs(70), |mesh| mail(mesh, 0).carriers.is_empty());
}

#[test]
fn sleepers_do_not_repeat_what_lies_in_the_box_for_all_of_them() {
    let (mut mesh, group) = team(start(7), 6);
    appoint(&mut mesh, 6, 0..6);
    mesh.partition((0..6).map(|it| [it]));
    mesh.run_for(secs(120));
    (0..6).for_each(|it| mesh.inflict(it, NodeFault::Pause));
    for member in 0..6 {
        mesh.run_for(secs(20));
        mesh.inflict(member, NodeFault::Resume);
        mesh.send(member, group, &numbered(member as usize, 16_000));
        mesh.run_for(secs(10));
        assert_eq!(mesh.inbox(member, group).len(), member as usize);
        mesh.inflict(member, NodeFault::Pause);
    }
    let bytes = mail(&mesh, 6).bag.unwrap().bytes;
    assert!(bytes < 2 * 6 * 16_000, "{bytes} bytes");
}

#[test]
fn a_couriers_offer_that_was_lost_on_its_way_into_camp_is_soon_made_again() {
    let mut mesh = start(3);
    mesh.enrol(0..3, [0]);
    mesh.command(2, |node, now| node.set_carrying(now, true));
    let card = tidewater_core::identity::Card::from_text(&mesh.card(1)).unwrap();
    let (from, mut seconds) = (mesh.address(1), 0);
    mesh.partition([0..2, 2..3]);
    while mail(&mesh, 1).carriers.is_empty() {
        mesh.call(2, |node, now| node.on_nearby(now, &card, from));
        mesh.run_for(secs(5));
        seconds += 5;
        (seconds == 25).then(|| mesh.heal());
        assert!(seconds <= 40);
    }
}

#[test]
fn an_exchange_that_the_user_asks_for_leaves_mail_for_someone_who_is_not_yet_found_down() {
    let (mut mesh, group) = team(start(4), 3);
    appoint(&mut mesh, 3, [1]);
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..4]);
    mesh.send(1, group, "just cut off");
    mesh.call(1, |node, now| node.visit_carriers(now));
    mesh.run_for(secs(1));
    mesh.partition([0..1, 1..3, 3..4]);
    assert_eq!(super::cross(&mut mesh, 3, 0).messages, 1);
}

#[test]
fn a_visit_ends_in_half_a_minute_at_whichever_moment_its_link_fails_for_seven_seconds() {
    for moment in 0..40 {
        let (mut mesh, group) = team(start(3), 2);
        appoint(&mut mesh, 2, 0..2);
        // Their talk keeps the carrier from seeming silent.
        let other = mesh.create_group([0, 2]);
        wake(&mut mesh, 0);
        mesh.run_for(secs(15));
        mesh.send(0, group, "by mail");
        mesh.run_for(ms(100));
        mesh.call(0, |node, now| node.visit_carriers(now));
        mesh.run_for(ms(10 * moment));
        mesh.partition([0..2, 2..3]);
        mesh.run_for(secs(7));
        mesh.heal();
        let has_ended = (0..30).any(|_| {
            mesh.send(0, other, "still here");
            mesh.run_for(secs(1));
            mail(&mesh, 0).carriers[0].state == CarrierState::Visited
        });
        assert!(has_ended, "it hangs at moment {moment}");
    }
}

#[test]
fn a_node_that_wakes_beside_a_box_reads_there_first_though_its_last_visit_had_failed() {
    let (mut mesh, group) = team(start(4), 3);
    appoint(&mut mesh, 3, 0..2);
    mesh.inflict(2, NodeFault::Kill);
    mesh.partition([[0, 3], [1, 2]]);
    mesh.wait_for(secs(90), |mesh| mail(mesh, 1).carriers[0].state == CarrierState::OutOfReach);
    wakes_to_a_removal(mesh, group);
}

#[test]
fn a_box_tells_a_colleague_of_a_revocation_though_they_share_no_group() {
    let (mut mesh, [officer, carrier, user, lost]) = (start(32), [0, 1, 12, 22]);
    mesh.enrol(0..32, [officer]);
    mesh.run_for(secs(5));
    (2..32).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.revoke(officer, lost, 0);
    mesh.run_for(secs(5));
    mesh.inflict(officer, NodeFault::Kill);
    mesh.restart(carrier, NodeFault::Kill);
    mesh.inflict(user, NodeFault::Start);
    mesh.run_for(secs(5));
    appoint(&mut mesh, carrier, [user]);
    assert_eq!(mesh.node(user).unwrap().0.revocations().len(), 1);
}
