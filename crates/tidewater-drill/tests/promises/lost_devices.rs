//! A lost device, whose thief does what the app lets anyone do. The attack tests have thieves who
//! run their own programs.

use tidewater_core::{
    GroupId,
    api::{Error, Happening, SeatState, Standing},
    identity::Card,
    ledger::settings::Setting,
    organisation::notice::{Enrolment, Order},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{member, organised, reference_link, refusal, secs, settled_on};

/// Those whom a node offers to bring back.
fn wronged(mesh: &Script, node: NodeIndex, group: GroupId) -> NodeSet {
    let wronged = mesh.group(node, group).unwrap().wronged;
    (0..mesh.nodes()).filter(|&it| wronged.contains(&mesh.person(it))).collect()
}

fn bring_all_back(mesh: &mut Script, by: NodeIndex, group: GroupId) {
    let wronged = mesh.group(by, group).unwrap().wronged;
    mesh.command(by, |node, now| node.bring_back(now, group, &wronged));
}

/// These members agree, each reads the first, and those who are `out` don't.
#[track_caller]
fn goes_on(mesh: &mut Script, group: GroupId, members: impl Into<NodeSet>, out: &[NodeIndex]) {
    let members = members.into();
    mesh.converge(group, members.clone());
    let (first, text) = (members.iter().next().unwrap(), format!("at {}", mesh.now()));
    mesh.send(first, group, &text);
    mesh.run_for(secs(3));
    assert!(members.iter().skip(1).all(|it| mesh.inbox(it, group).contains(&text)));
    assert!(out.iter().all(|&it| !mesh.inbox(it, group).contains(&text)));
}

/// A member is asked about this guest of a lost device and nobody else, and lets them back in.
#[track_caller]
fn tap_back(mesh: &mut Script, by: NodeIndex, group: GroupId, guest: NodeIndex) {
    let (view, guest) = (mesh.group(by, group).unwrap(), [mesh.person(guest)]);
    assert_eq!([view.waiting_singly, view.lost_devices_guests], [guest; 2], "the guest is put out");
    assert!(view.waiting_list.is_empty() && view.wronged.is_empty() && view.questions.is_empty());
    mesh.command(by, |node, now| node.let_in(now, group, &guest));
}

fn knows_of_a_loss(mesh: &Script, node: NodeIndex) -> bool {
    !mesh.node(node).unwrap().0.organisation().unwrap().lost.is_empty()
}

#[test]
fn one_action_ends_a_keys_seats_in_groups_that_the_officer_is_not_in() {
    let (mut mesh, first) = organised(9, 4);
    let second = mesh.create_group(3..7);
    mesh.revoke(8, 3, 0);
    mesh.wait_for(secs(5), |mesh| {
        (0..9).all(|it| knows_of_a_loss(mesh, it))
            && mesh.roster(0, first) == (0..3).into()
            && mesh.roster(4, second) == (4..7).into()
    });

    goes_on(&mut mesh, first, 0..3, &[3]);
    goes_on(&mut mesh, second, 4..7, &[3]);
    let told = mesh.events(1, first).into_iter().filter(|it| matches!(it, Happening::Lost(_)));
    assert!(told.count() == 1 && member(&mesh, 1, first, 3).is_lost);
    let card = mesh.card(3);
    assert_eq!(refusal(&mut mesh, 0, |node, now| node.add(now, first, &[card])), Error::Revoked);
}

#[test]
fn nothing_is_sealed_for_a_lost_device_once_its_revocation_has_come() {
    let (mut mesh, group) = organised(5, 5);
    let order = Order::Revoke { at_unix_s: 0, age_s: 0, upheld: None };
    let notice = Script::organisation().announce(mesh.person(0), order).unwrap().to_text();
    let (known_to_thief, mut sent) = (mesh.epoch(0, group).unwrap().id, Vec::new());
    for node in 1..5 {
        mesh.command(node, |node, now| node.take_notice(now, &notice));
        sent.push((node, mesh.send(node, group, "secret")));
    }
    goes_on(&mut mesh, group, 1..5, &[0]);
    for (node, id) in sent {
        assert!(mesh.delivery(node, group, id).epoch > Some(known_to_thief));
    }
}

/// Node 2 belongs to no organisation, so it has only the ledger to go by.
#[test]
fn a_revoked_key_gets_none_of_the_history_that_a_removed_one_is_owed() {
    for is_revoked in [false, true] {
        let mut mesh = Script::start(5);
        mesh.enrol([0, 1, 3, 4], [4]);
        let (mut mesh, group) = settled_on(mesh, 4);
        mesh.inflict(3, NodeFault::Kill);
        mesh.send(0, group, "missed");
        mesh.remove(0, group, 3);
        mesh.run_for(secs(5));
        if is_revoked {
            mesh.revoke(4, 3, 0);
        }
        mesh.run_for(secs(5));
        mesh.restart(2, NodeFault::Kill);
        mesh.inflict(3, NodeFault::Start);
        mesh.run_for(secs(60));
        assert_eq!(mesh.inbox(3, group).is_empty(), is_revoked);
    }
}

#[test]
fn a_node_that_was_off_or_cut_off_hears_of_a_revocation_though_it_is_in_no_group() {
    let (mut mesh, _) = organised(8, 3);
    mesh.inflict(4, NodeFault::Kill);
    mesh.partition([NodeSet::from([5]), NodeSet::from([0, 1, 2, 3, 4, 6, 7])]);
    mesh.revoke(7, 6, 0);
    mesh.run_for(secs(300));
    assert!(!knows_of_a_loss(&mesh, 5));
    mesh.heal();
    mesh.inflict(4, NodeFault::Start);
    mesh.run_for(secs(1));
    mesh.wait_for(secs(60), |mesh| knows_of_a_loss(mesh, 4) && knows_of_a_loss(mesh, 5));
}

/// Those of the first kit know nothing of the second, and the two have no group in common.
#[test]
fn a_revocation_is_as_quick_to_reach_those_who_were_enrolled_later() {
    let mut mesh = Script::start_with(1, 24, reference_link());
    mesh.enrol(0..20, [0, 1]);
    for newcomer in 20..24 {
        let certificate =
            Script::organisation().certify(mesh.person(newcomer), ("Late", ""), false);
        let colleagues = vec![Card::from_text(&mesh.card(newcomer - 10)).unwrap()];
        let enrolment = Enrolment { certificate: certificate.unwrap(), colleagues };
        mesh.enrol_with(newcomer, &enrolment.to_text());
    }
    mesh.create_group(0..20);
    let theirs = mesh.create_group(20..23);
    mesh.run_for(secs(600));
    mesh.revoke(0, 22, 0);
    mesh.wait_for(secs(5), |mesh| {
        knows_of_a_loss(mesh, 23) && mesh.roster(20, theirs) == (20..22).into()
    });
}

/// Nodes 3 and 4 are enrolled by officer 0, whose device then dies. The kit's others restart.
#[test]
fn a_revocation_reaches_those_who_were_enrolled_in_the_field_though_their_officer_is_gone() {
    let mut mesh = Script::start_with(1, 5, reference_link());
    mesh.enrol(0..3, [0, 1]);
    for newcomer in 3..5 {
        let card = mesh.card(newcomer);
        let enrolment = mesh.command(0, |node, now| node.certify(now, &card, ("Late", ""), None));
        mesh.enrol_with(newcomer, &enrolment);
    }
    mesh.inflict(0, NodeFault::Destroy);
    let theirs = mesh.create_group(3..5);
    mesh.run_for(secs(60));
    (1..3).for_each(|it| mesh.restart(it, NodeFault::Kill));
    mesh.run_for(secs(5));
    mesh.revoke(1, 4, 0);
    mesh.wait_for(secs(5), |mesh| mesh.roster(3, theirs) == [3].into());
}

#[test]
fn a_thief_who_strikes_first_is_undone_by_an_officers_tap_and_not_before() {
    let (mut mesh, group) = organised(5, 5);
    mesh.command(1, |node, now| node.rename(now, group, "mine now"));
    for victim in [0, 2, 3, 4] {
        mesh.remove(1, group, victim);
    }
    mesh.run_for(secs(20));
    mesh.revoke(4, 1, 30);
    mesh.run_for(secs(20));

    assert!([0, 2, 3, 4].iter().all(|&it| mesh.standing(it, group) == Some(Standing::Out)));
    assert_eq!(
        refusal(&mut mesh, 0, |node, now| node.bring_back(now, group, &[])),
        Error::NoWarrant
    );
    assert_eq!(wronged(&mesh, 4, group), [0, 2, 3, 4].into());
    bring_all_back(&mut mesh, 4, group);
    goes_on(&mut mesh, group, [0, 2, 3, 4], &[1]);
    assert_eq!(mesh.group(0, group).unwrap().name, "test");
    assert!([0, 2, 3, 4].iter().all(|&it| wronged(&mesh, it, group).is_empty()));
}

#[test]
fn an_officer_who_is_not_in_the_group_lets_one_of_the_victims_do_that() {
    let (mut mesh, group) = organised(6, 4);
    mesh.add(0, group, 4);
    mesh.run_for(secs(3));
    (1..4).for_each(|victim| _ = mesh.remove(4, group, victim));
    mesh.run_for(secs(10));
    mesh.revoke(5, 0, 30);
    let (lost, deputy) = (mesh.person(0), mesh.person(2));
    mesh.command(5, |node, now| node.deputise(now, lost, deputy));
    mesh.inflict(4, NodeFault::Kill);
    mesh.run_for(secs(10));

    let may = [1, 2].map(|it| mesh.group(it, group).unwrap().may_bring_back);
    assert_eq!(may, [false, true]);
    bring_all_back(&mut mesh, 2, group);
    mesh.inflict(4, NodeFault::Start);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
    assert_eq!(mesh.group(5, group), None);
}

#[test]
fn two_officers_who_each_bring_everyone_back_end_in_one_group() {
    let mut mesh = Script::start_with(1, 5, reference_link());
    mesh.enrol(0..5, [3, 4]);
    let (mut mesh, group) = settled_on(mesh, 5);
    (1..5).for_each(|victim| _ = mesh.remove(0, group, victim));
    mesh.run_for(secs(3));
    mesh.revoke(4, 0, 5);
    mesh.run_for(secs(5));
    bring_all_back(&mut mesh, 3, group);
    bring_all_back(&mut mesh, 4, group);
    goes_on(&mut mesh, group, 1..5, &[0]);
}

/// Node 1 hears only of the first removal, so each side brings the other back.
#[test]
fn a_member_and_an_officer_who_bring_each_other_back_in_a_split_end_in_one_group() {
    let (mut mesh, group) = organised(3, 3);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(3));
    mesh.partition([NodeSet::from([1]), NodeSet::from([0, 2])]);
    mesh.remove(0, group, 1);
    mesh.run_for(secs(10));
    let at_unix_s = mesh.node(2).unwrap().1.unix_s;
    let order = Order::Revoke { at_unix_s, age_s: 30, upheld: None };
    let notice = Script::organisation().announce(mesh.person(0), order).unwrap().to_text();
    for node in [1, 2] {
        mesh.command(node, |node, now| node.take_notice(now, &notice));
        bring_all_back(&mut mesh, node, group);
    }
    mesh.run_for(secs(5));
    mesh.heal();
    goes_on(&mut mesh, group, 1..3, &[0]);
}

/// The thief leaves one member seated, who is away, so that it looks as if nobody needs an officer.
#[test]
fn a_member_who_was_spared_and_away_follows_those_who_were_brought_back() {
    let (mut mesh, group) = organised(5, 5);
    [2, 3, 4].into_iter().for_each(|victim| _ = mesh.remove(0, group, victim));
    mesh.run_for(secs(5));
    mesh.revoke(4, 0, 20);
    mesh.wait_for(secs(10), |mesh| !mesh.roster(1, group).contains(0));
    mesh.inflict(1, NodeFault::Kill);
    bring_all_back(&mut mesh, 4, group);
    mesh.run_for(secs(20));
    mesh.inflict(1, NodeFault::Start);
    goes_on(&mut mesh, group, 1..5, &[0]);
}

/// Node 3 is cut off with the thief, and takes its removals and its puppet for good ones.
#[test]
fn a_thief_who_works_through_a_member_that_was_offline_is_undone_by_that_members_tap() {
    let (mut mesh, group) = organised(7, 5);
    mesh.partition([NodeSet::from([3, 4, 5]), NodeSet::from([0, 1, 2, 6])]);
    mesh.revoke(6, 4, 0);
    mesh.run_for(secs(20));
    mesh.add(4, group, 5);
    (0..3).for_each(|victim| _ = mesh.remove(4, group, victim));
    mesh.run_for(secs(20));
    assert_eq!(mesh.roster(3, group), (3..6).into());
    mesh.heal();
    mesh.run_for(secs(40));

    assert_eq!((mesh.roster(3, group), wronged(&mesh, 3, group)), ([3].into(), (0..3).into()));
    bring_all_back(&mut mesh, 3, group);
    goes_on(&mut mesh, group, 0..4, &[4, 5]);
}

#[test]
fn puppets_go_with_the_thief_who_invited_them_and_so_do_theirs() {
    let (mut mesh, group) = organised(8, 4);
    mesh.add(3, group, 4);
    mesh.run_for(secs(5));
    mesh.add(4, group, 5);
    mesh.run_for(secs(5));
    mesh.add(0, group, 6);
    mesh.remove(4, group, 4);
    mesh.converge(group, [0, 1, 2, 3, 5, 6]);

    mesh.revoke(7, 3, 40);
    mesh.wait_for(secs(5), |mesh| knows_of_a_loss(mesh, 1));
    mesh.send(1, group, "secret");
    goes_on(&mut mesh, group, [0, 1, 2, 6], &[3, 4, 5]);
    assert!(!mesh.inbox(5, group).contains(&"secret".into()));
    assert!(wronged(&mesh, 0, group).is_empty());
}

#[test]
fn a_thief_who_removes_everyone_and_invites_them_again_keeps_no_puppet_by_it() {
    let (mut mesh, group) = organised(6, 4);
    mesh.add(0, group, 4);
    (1..4).for_each(|victim| _ = mesh.remove(0, group, victim));
    mesh.run_for(secs(5));
    (1..4).for_each(|victim| _ = mesh.add(0, group, victim));
    mesh.converge(group, 0..5);
    mesh.revoke(5, 0, 30);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
}

#[test]
fn a_lost_founders_group_and_earlier_guests_stand_whatever_the_clocks_say() {
    const YEAR: f64 = 365.0 * 24.0 * 3600.0;
    for offsets in [[0.0; 3], [YEAR, -YEAR, 0.0], [0.0, 0.0, -YEAR], [0.0, 0.0, YEAR]] {
        let mut mesh = Script::start(6);
        [1, 2, 5]
            .into_iter()
            .zip(offsets)
            .for_each(|(it, s)| mesh.inflict(it, NodeFault::Clock(s)));
        mesh.enrol(0..6, [5]);
        let (mut mesh, group) = settled_on(mesh, 3);
        mesh.add(0, group, 3);
        mesh.run_for(secs(60));
        mesh.add(0, group, 4);
        mesh.converge(group, 0..5);
        mesh.revoke(5, 0, 30);
        goes_on(&mut mesh, group, 1..4, &[0, 4]);
    }
}

/// Node 0 invites node 3, and a minute later its thief invites node 4. These clocks are a day slow
/// until then, and these nodes were started again just before.
fn after_clocks_are_set(slow: &[NodeIndex], restarted: &[NodeIndex]) -> (Script, GroupId) {
    let mut mesh = Script::start(6);
    slow.iter().for_each(|&it| mesh.inflict(it, NodeFault::Clock(-86_400.0)));
    mesh.enrol(0..6, [5]);
    let (mut mesh, group) = settled_on(mesh, 3);
    mesh.add(0, group, 3);
    mesh.run_for(secs(60));
    restarted.iter().for_each(|&it| mesh.restart(it, NodeFault::Kill));
    mesh.run_for(secs(70));
    mesh.add(0, group, 4);
    mesh.converge(group, 0..5);
    slow.iter().for_each(|&it| mesh.inflict(it, NodeFault::Clock(0.0)));
    (mesh, group)
}

#[test]
fn a_member_whose_clock_is_put_right_after_a_theft_keeps_no_puppet_in() {
    for (restarted, is_set_while_off) in [(&[][..], false), (&[], true), (&[2, 3], false)] {
        let (mut mesh, group) = after_clocks_are_set(&[1], restarted);
        if is_set_while_off {
            mesh.restart(1, NodeFault::Kill);
        }
        mesh.run_for(secs(5));
        mesh.revoke(5, 0, 100);
        goes_on(&mut mesh, group, 1..4, &[0, 4]);
    }
}

#[test]
fn a_clock_that_is_put_right_keeps_no_puppet_in_although_the_others_have_restarted_since() {
    let (mut mesh, group) = after_clocks_are_set(&[1], &[]);
    mesh.run_for(secs(5));
    (2..4).for_each(|it| mesh.restart(it, NodeFault::Kill));
    mesh.run_for(secs(5));
    mesh.revoke(5, 0, 100);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
}

fn after_a_late_notice_to_a_slow_clock(slow_s: f64) -> (Script, GroupId) {
    after_a_late_notice(&[1], slow_s)
}

/// These clocks are so slow, and stay so. The notice of node 0's loss is ten minutes on its way.
fn after_a_late_notice(slow: &[NodeIndex], slow_s: f64) -> (Script, GroupId) {
    let mut mesh = Script::start(6);
    slow.iter().for_each(|&it| mesh.inflict(it, NodeFault::Clock(-slow_s)));
    mesh.enrol(0..6, [5]);
    let (mut mesh, group) = settled_on(mesh, 4);
    mesh.run_for(secs(120));
    mesh.add(0, group, 4);
    mesh.converge(group, 0..5);
    mesh.partition([0..5, 5..6]);
    mesh.revoke(5, 0, 30);
    mesh.run_for(secs(600));
    mesh.heal();
    mesh.wait_for(secs(600), |mesh| knows_of_a_loss(mesh, 1));
    mesh.run_for(secs(20));
    (mesh, group)
}

#[test]
fn a_clock_that_stays_slow_keeps_no_puppet_in_when_the_notice_is_late() {
    let (mut mesh, group) = after_a_late_notice_to_a_slow_clock(3600.0);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
}

#[test]
fn a_puppet_goes_although_a_clock_is_slow_by_less_than_the_notice_is_late() {
    let (mesh, group) = after_a_late_notice_to_a_slow_clock(300.0);
    assert!(!mesh.roster(2, group).contains(4), "the puppet stays");
}

/// These members write, the puppet reads none of it, and each is asked about it and nobody else.
#[track_caller]
fn check_asked_about(mesh: &mut Script, group: GroupId, members: &[NodeIndex], puppet: NodeIndex) {
    members.iter().for_each(|&it| _ = mesh.send(it, group, "secret"));
    mesh.run_for(secs(20));
    assert!(mesh.inbox(puppet, group).is_empty(), "the puppet reads it");
    for &member in members {
        assert_eq!(mesh.group(member, group).unwrap().questions, [mesh.person(puppet)]);
    }
}

#[test]
#[should_panic(expected = "the puppet stays")]
fn known_issue_a_puppet_goes_although_every_members_clock_is_put_forward_after_the_theft() {
    let (mut mesh, group) = after_clocks_are_set(&[1, 2, 3], &[]);
    mesh.revoke(5, 0, 30);
    mesh.run_for(secs(20));
    assert!(!mesh.roster(1, group).contains(4), "the puppet stays");
}

#[test]
fn a_puppet_reads_nothing_and_goes_at_one_tap_although_every_members_clock_is_put_forward() {
    for is_set_while_off in [false, true] {
        let (mut mesh, group) = after_clocks_are_set(&[1, 2, 3], &[]);
        if is_set_while_off {
            (1..4).for_each(|it| mesh.restart(it, NodeFault::Kill));
        }
        mesh.revoke(5, 0, 30);
        mesh.run_for(secs(20));
        mesh.restart(1, NodeFault::PowerLoss);
        check_asked_about(&mut mesh, group, &[1, 2, 3], 4);
        mesh.remove(2, group, 4);
        goes_on(&mut mesh, group, 1..4, &[0, 4]);
        assert!(mesh.inbox(4, group).is_empty() && mesh.inbox(1, group).contains(&"secret".into()));
    }
}

#[test]
fn a_puppet_that_is_the_only_admin_goes_at_one_tap_although_every_clock_is_put_forward() {
    let (mut mesh, group) = after_clocks_are_set(&[1, 2, 3], &[]);
    let admins = [mesh.person(4)];
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(1));
    (1..4).for_each(|it| mesh.restart(it, NodeFault::Kill));
    mesh.revoke(5, 0, 30);
    mesh.run_for(secs(20));
    check_asked_about(&mut mesh, group, &[1, 2, 3], 4);
    mesh.remove(2, group, 4);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
    assert!(mesh.inbox(4, group).is_empty());
}

/// Node 4 has come after the suspect, and has no date for it.
#[test]
fn a_later_member_waits_too_while_an_earlier_one_is_asked() {
    for stays in [false, true] {
        let mut mesh = Script::start(6);
        (1..5).for_each(|it| mesh.inflict(it, NodeFault::Clock(-86_400.0)));
        mesh.enrol(0..6, [5]);
        let (mut mesh, group) = settled_on(mesh, 3);
        mesh.run_for(secs(120));
        mesh.add(0, group, 3);
        mesh.run_for(secs(3));
        mesh.add(1, group, 4);
        mesh.converge(group, 0..5);
        (1..5).for_each(|it| mesh.inflict(it, NodeFault::Clock(0.0)));
        mesh.revoke(5, 0, 30);
        mesh.run_for(secs(20));
        check_asked_about(&mut mesh, group, &[1, 2, 4], 3);
        let suspect = mesh.person(3);
        match stays {
            true => mesh.command(2, |node, now| node.withdraw(now, group, suspect)),
            false => _ = mesh.remove(2, group, 3),
        }
        mesh.wait_for(secs(10), |mesh| mesh.inbox(2, group).len() == 2);
        mesh.run_for(secs(3));
        assert_eq!(mesh.inbox(3, group).len(), if stays { 3 } else { 0 });
    }
}

/// Node 0 invites node 3, all run on for so long, and are off for an hour. Then node 0 is lost.
fn lost_after_a_night(ran_s: u64) -> (Script, GroupId) {
    let (mut mesh, group) = organised(5, 3);
    mesh.run_for(secs(120));
    mesh.add(0, group, 3);
    mesh.run_for(secs(ran_s));
    (0..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.run_for(secs(3600));
    (0..4).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(10));
    mesh.revoke(4, 0, 60);
    mesh.run_for(secs(20));
    (mesh, group)
}

#[test]
fn a_guest_of_the_evening_before_stays_for_all_at_one_members_tap() {
    let (mut mesh, group) = lost_after_a_night(10);
    check_asked_about(&mut mesh, group, &[1, 2], 3);
    let guest = mesh.person(3);
    mesh.command(2, |node, now| node.withdraw(now, group, guest));
    mesh.run_for(secs(5));
    goes_on(&mut mesh, group, 1..4, &[0]);
}

#[test]
fn nobody_is_asked_about_a_guest_who_came_before_the_loss_by_running_time_alone() {
    let (mut mesh, group) = lost_after_a_night(70);
    goes_on(&mut mesh, group, 1..4, &[0]);
}

/// To the members this is a notice that comes at once, about a device that was lost after it had a guest.
#[test]
#[should_panic(expected = "the puppet stays")]
fn known_issue_a_puppet_goes_although_every_clock_is_as_slow_as_the_notice_is_late() {
    let (mesh, group) = after_a_late_notice(&[1, 2, 3], 300.0);
    assert!(!mesh.roster(2, group).contains(4), "the puppet stays");
}

/// Node 2 is no admin, and by its clock alone the lost admin's guest came after the loss. The other
/// admin can't tell whose clock is wrong.
fn doubted_by_one_who_may_not_remove() -> (Script, GroupId) {
    let mut mesh = Script::start(5);
    mesh.inflict(2, NodeFault::Clock(600.0));
    mesh.enrol(0..5, [4]);
    let (mut mesh, group) = settled_on(mesh, 3);
    let admins = [0, 1].map(|it| mesh.person(it));
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(700));
    mesh.add(0, group, 3);
    mesh.run_for(secs(130));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(20));
    check_asked_about(&mut mesh, group, &[1, 2], 3);
    (mesh, group)
}

#[test]
fn members_whose_clocks_differ_on_a_guest_are_asked_and_an_admin_can_remove_it() {
    let (mut mesh, group) = doubted_by_one_who_may_not_remove();
    mesh.remove(1, group, 3);
    goes_on(&mut mesh, group, 1..3, &[0, 3]);
    assert!(mesh.inbox(3, group).is_empty());
}

/// No witness speaks, since the admin is of no organisation.
#[test]
fn one_answer_from_each_is_enough_though_no_witness_has_spoken() {
    let mut mesh = Script::start(5);
    mesh.inflict(2, NodeFault::Clock(600.0));
    mesh.enrol([0, 2, 4], [4]);
    let (mut mesh, group) = settled_on(mesh, 3);
    let admins = [0, 1].map(|it| mesh.person(it));
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(700));
    mesh.add(0, group, 3);
    mesh.run_for(secs(130));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(20));
    check_asked_about(&mut mesh, group, &[1, 2], 3);
    let guest = mesh.person(3);
    (1..3).for_each(|it| mesh.command(it, |node, now| node.withdraw(now, group, guest)));
    mesh.run_for(secs(20));
    assert!((1..3).all(|it| mesh.group(it, group).unwrap().questions.is_empty()), "asked again");
    assert_eq!(mesh.inbox(3, group), ["secret"; 2]);
}

#[test]
fn or_they_can_let_it_stay() {
    let (mut mesh, group) = doubted_by_one_who_may_not_remove();
    let guest = mesh.person(3);
    (1..3).for_each(|it| mesh.command(it, |node, now| node.withdraw(now, group, guest)));
    mesh.wait_for(secs(10), |mesh| mesh.inbox(3, group) == ["secret"; 2]);
    goes_on(&mut mesh, group, 1..4, &[0]);
}

fn revoked_by_a_slow_clock() -> (Script, GroupId) {
    let (mut mesh, group) = after_clocks_are_set(&[], &[]);
    mesh.inflict(5, NodeFault::Clock(-600.0));
    mesh.revoke(5, 0, 30);
    mesh.run_for(secs(20));
    (mesh, group)
}

#[test]
fn an_officers_slow_clock_costs_an_earlier_guest_one_tap() {
    let (mut mesh, group) = revoked_by_a_slow_clock();
    tap_back(&mut mesh, 1, group, 3);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
    assert!((1..4).all(|it| mesh.group(it, group).unwrap().waiting_singly.is_empty()));
}

#[test]
#[should_panic(expected = "the guest is out")]
fn known_issue_an_officers_slow_clock_puts_out_no_earlier_guest() {
    let (mesh, group) = revoked_by_a_slow_clock();
    assert!(mesh.roster(1, group).contains(3), "the guest is out");
}

/// To the members a late notice looks like an officer's slow clock.
#[test]
fn one_members_no_ends_the_question_about_a_puppet_for_everyone() {
    let (mut mesh, group) = after_a_late_notice(&[], 0.0);
    assert_eq!(mesh.group(2, group).unwrap().lost_devices_guests, [mesh.person(4)]);
    mesh.remove(1, group, 4);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
    assert!((1..4).all(|it| mesh.group(it, group).unwrap().waiting_singly.is_empty()));
}

#[test]
fn a_member_who_hears_late_is_not_offered_a_puppet_of_which_another_was_sure() {
    let (mut mesh, group) = after_clocks_are_set(&[], &[]);
    mesh.run_for(secs(10));
    mesh.inflict(2, NodeFault::Kill);
    mesh.revoke(5, 0, 30);
    mesh.run_for(secs(600));
    mesh.inflict(2, NodeFault::Start);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
    assert!((1..4).all(|it| mesh.group(it, group).unwrap().waiting_singly.is_empty()));
}

#[test]
fn a_longer_time_since_the_loss_keeps_no_puppet_in_when_the_notice_is_late() {
    for age_s in [30, 300, 3000] {
        let (mut mesh, group) = organised(5, 3);
        mesh.run_for(secs(60));
        mesh.add(0, group, 3);
        mesh.converge(group, 0..4);
        mesh.partition([0..4, 4..5]);
        mesh.revoke(4, 0, age_s);
        mesh.run_for(secs(3600));
        mesh.heal();
        mesh.wait_for(secs(3600), |mesh| knows_of_a_loss(mesh, 1));
        goes_on(&mut mesh, group, 1..3, &[0, 3]);
    }
}

/// Node 3 is away while node 0 rightly invites node 4. It comes back after node 0's loss and `then`,
/// which says who else is out.
fn away_until_after(then: impl FnOnce(&mut Script) -> Option<NodeIndex>) {
    let (mut mesh, group) = organised(6, 4);
    mesh.inflict(3, NodeFault::Kill);
    mesh.add(0, group, 4);
    mesh.run_for(secs(120));
    mesh.revoke(5, 0, 10);
    mesh.run_for(secs(10));
    let out = then(&mut mesh);
    mesh.run_for(secs(10));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(60));
    goes_on(&mut mesh, group, NodeSet::from_iter((1..5).filter(|&it| Some(it) != out)), &[0]);
}

#[test]
fn a_member_who_was_away_keeps_an_earlier_guest_after_a_second_revocation() {
    away_until_after(|mesh| {
        mesh.revoke(5, 0, 60);
        None
    });
}

#[test]
fn an_earlier_guest_is_kept_after_the_witness_is_lost_too() {
    for witness in 1..3 {
        away_until_after(|mesh| {
            mesh.revoke(5, witness, 1);
            Some(witness)
        });
    }
}

#[test]
fn an_earlier_guest_is_kept_if_every_witness_has_been_off_since_the_loss() {
    away_until_after(|mesh| {
        [1, 2, 4].into_iter().for_each(|it| mesh.restart(it, NodeFault::Kill));
        mesh.revoke(5, 0, 60);
        None
    });
}

#[test]
fn an_earlier_guests_own_guests_stay_when_that_one_leaves() {
    let (mut mesh, group) = organised(7, 3);
    mesh.inflict(2, NodeFault::Kill);
    mesh.add(0, group, 3);
    mesh.run_for(secs(120));
    mesh.revoke(6, 0, 10);
    mesh.run_for(secs(10));
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(30));
    for guest in 4..6 {
        mesh.add(guest - 1, group, guest);
        mesh.converge(group, 1..guest + 1);
    }
    mesh.remove(3, group, 3);
    mesh.run_for(secs(30));
    goes_on(&mut mesh, group, [1, 2, 4, 5], &[0, 3]);
}

#[test]
fn a_rightful_guest_who_falls_by_a_record_from_across_a_split_is_offered() {
    let (mut mesh, group) = organised(5, 3);
    mesh.partition([NodeSet::from([0, 1, 3]), NodeSet::from([2, 4])]);
    mesh.add(0, group, 3);
    mesh.run_for(secs(120));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.revoke(4, 0, 10);
    mesh.run_for(secs(30));
    mesh.heal();
    goes_on(&mut mesh, group, 1..3, &[3]);
    assert_eq!(wronged(&mesh, 1, group), NodeSet::from([3]));
    bring_all_back(&mut mesh, 1, group);
    mesh.run_for(secs(30));
    goes_on(&mut mesh, group, 1..4, &[]);
}

#[test]
fn the_guest_of_someone_who_is_removed_in_the_same_split_is_not_offered_with_that_one() {
    for removes_first in [true, false] {
        let (mut mesh, group) = organised(7, 4);
        mesh.partition([NodeSet::from([0, 1, 3, 4, 5]), NodeSet::from([2, 6])]);
        mesh.add(0, group, 4);
        mesh.add(3, group, 5);
        mesh.run_for(secs(120));
        mesh.inflict(0, NodeFault::Destroy);
        removes_first.then(|| mesh.remove(2, group, 3));
        mesh.revoke(6, 0, 10);
        mesh.run_for(secs(30));
        (!removes_first).then(|| mesh.remove(2, group, 3));
        mesh.run_for(secs(5));
        mesh.heal();
        goes_on(&mut mesh, group, 1..3, &[4, 5]);
        assert_eq!(wronged(&mesh, 1, group), NodeSet::from([4]));
    }
}

#[test]
fn a_thiefs_guest_who_falls_so_is_not_offered_to_a_later_member() {
    let (mut mesh, group) = organised(6, 3);
    mesh.run_for(secs(120));
    mesh.partition([NodeSet::from([0, 1, 3, 4]), NodeSet::from([2, 5])]);
    for (inviter, guest) in [(0, 3), (1, 4)] {
        mesh.add(inviter, group, guest);
        mesh.run_for(secs(10));
    }
    mesh.revoke(5, 0, 40);
    mesh.run_for(secs(30));
    mesh.partition([NodeSet::from([0, 1, 3]), NodeSet::from([2, 4, 5])]);
    mesh.wait_for(secs(120), |mesh| mesh.roster(4, group) == [1, 2, 4].into());
    assert!(!wronged(&mesh, 4, group).contains(3));
    mesh.heal();
    goes_on(&mut mesh, group, [1, 2, 4], &[0, 3]);
    assert_eq!([1, 2, 4].map(|it| wronged(&mesh, it, group).contains(3)), [false; 3]);
}

/// Node 2 runs, and is cut off while node 0 acts. It is back between the loss and its report.
fn back_before_the_report(
    act: impl FnOnce(&mut Script, GroupId),
    restarts: bool,
    commits: u32,
) -> (Script, GroupId) {
    let (mut mesh, group) = organised(5, 3);
    // Who acts first goes by the epoch.
    mesh.commit(0, group, commits);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(3600))));
    mesh.run_for(secs(60));
    mesh.partition([NodeSet::from([0, 1, 3, 4]), NodeSet::from([2])]);
    act(&mut mesh, group);
    mesh.run_for(secs(120));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.run_for(secs(5));
    restarts.then(|| mesh.restart(1, NodeFault::Kill));
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.revoke(4, 0, 40);
    mesh.run_for(secs(30));
    (mesh, group)
}

#[test]
fn a_member_who_was_cut_off_puts_back_no_expiry_against_a_witness() {
    for commits in 0..8 {
        let (mesh, group) = back_before_the_report(
            |mesh, group| mesh.command(0, |node, now| node.set(now, group, Setting::Keep(None))),
            true,
            commits,
        );
        assert_eq!(mesh.group(1, group).unwrap().keep_s, None);
    }
}

#[test]
fn a_guest_whom_a_returner_takes_for_a_puppet_is_back_at_a_tap_by_a_witness() {
    for commits in 0..8 {
        let (mut mesh, group) =
            back_before_the_report(|mesh, group| _ = mesh.add(0, group, 3), false, commits);
        // Whether the witness or the returner acts first goes by the epoch.
        if !mesh.roster(1, group).contains(3) {
            tap_back(&mut mesh, 1, group, 3);
        }
        goes_on(&mut mesh, group, 1..4, &[]);
    }
}

/// To the others, node 2 is just like the one member whose clock is right.
#[test]
#[should_panic(expected = "the guest is out")]
fn known_issue_a_member_who_was_cut_off_puts_out_no_earlier_guest() {
    let (mesh, group) = back_before_the_report(|mesh, group| _ = mesh.add(0, group, 3), false, 0);
    assert!(mesh.roster(1, group).contains(3), "the guest is out");
}

/// Node 2 takes the join of node 3 only after the loss, and can't tell it from a puppet's.
#[test]
fn a_member_who_was_away_puts_out_nobody_whom_another_held_before_the_loss() {
    for returns_before_the_revocation in [false, true] {
        let (mut mesh, group) = organised(5, 3);
        mesh.inflict(2, NodeFault::Kill);
        mesh.add(0, group, 3);
        mesh.run_for(secs(60));
        if returns_before_the_revocation {
            mesh.inflict(2, NodeFault::Start);
        }
        mesh.run_for(secs(10));
        mesh.revoke(4, 0, 30);
        mesh.run_for(secs(10));
        if !returns_before_the_revocation {
            mesh.inflict(2, NodeFault::Start);
        }
        mesh.run_for(secs(10));
        goes_on(&mut mesh, group, 1..4, &[0]);
    }
}

/// The same story without node 1, which shows that node 2 does doubt the guest, and is held back only
/// by a witness. To node 2 this is just like a thief who works through a member that was offline.
fn judged_with_no_witness() -> (Script, GroupId) {
    let (mut mesh, group) = organised(5, 3);
    mesh.inflict(2, NodeFault::Kill);
    mesh.add(0, group, 3);
    mesh.run_for(secs(60));
    mesh.inflict(1, NodeFault::Kill);
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(10));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(20));
    (mesh, group)
}

#[test]
fn with_no_witness_in_reach_a_member_who_was_away_is_asked_about_an_earlier_guest() {
    let (mut mesh, group) = judged_with_no_witness();
    tap_back(&mut mesh, 2, group, 3);
    mesh.inflict(1, NodeFault::Start);
    goes_on(&mut mesh, group, 1..4, &[0]);
}

#[test]
fn a_guest_who_was_taken_for_a_puppet_can_be_invited_again() {
    let (mut mesh, group) = judged_with_no_witness();
    mesh.inflict(1, NodeFault::Start);
    mesh.add(2, group, 3);
    goes_on(&mut mesh, group, 1..4, &[0]);
}

#[test]
fn a_member_who_was_away_is_not_offered_someone_whom_a_witness_knows_to_be_rightly_removed() {
    let (mut mesh, group) = organised(5, 4);
    mesh.inflict(2, NodeFault::Kill);
    mesh.remove(0, group, 3);
    mesh.run_for(secs(60));
    mesh.revoke(4, 0, 30);
    mesh.inflict(2, NodeFault::Start);
    goes_on(&mut mesh, group, 1..3, &[0, 3]);
    assert_eq!([1, 2].map(|it| wronged(&mesh, it, group).contains(3)), [false; 2]);
}

/// Node 3 has a ledger in which the puppet already stands, and no date for that.
fn written_beside_a_puppet() -> (Script, GroupId) {
    let (mut mesh, group) = organised(5, 2);
    mesh.add(0, group, 2);
    mesh.run_for(secs(3));
    mesh.add(1, group, 3);
    mesh.converge(group, 0..4);
    mesh.inflict(1, NodeFault::Kill);
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(20));
    mesh.send(3, group, "leaked");
    mesh.run_for(secs(5));
    (mesh, group)
}

#[test]
fn a_member_who_joined_after_a_puppet_does_not_write_to_it() {
    let (mut mesh, group) = written_beside_a_puppet();
    check_asked_about(&mut mesh, group, &[3], 2);
}

/// Every witness is a guest of the lost founder's, each by a join of their own.
#[test]
fn newcomers_and_wiped_members_read_the_date_from_the_ledger_and_are_asked_nothing() {
    for (period, inviter) in [(2, 1), (2, 3), (3, 2), (1000, 1), (1000, 3)] {
        let mut mesh = Script::start_summarising(8, period);
        mesh.enrol(0..8, [7]);
        let (mut mesh, group) = settled_on(mesh, 2);
        for (guest, then_s) in [(2, 5), (3, 5), (4, 120), (5, 5)] {
            mesh.add(0, group, guest);
            mesh.run_for(secs(then_s));
        }
        mesh.remove(0, group, 4);
        mesh.run_for(secs(5));
        mesh.revoke(7, 0, 30);
        mesh.run_for(secs(20));
        for name in ["a", "b", "c", "d", "e", "f"] {
            mesh.command(inviter, |node, now| node.rename(now, group, name));
            mesh.run_for(secs(1));
        }
        mesh.add(inviter, group, 6);
        mesh.restart(inviter % 3 + 1, NodeFault::Wipe);
        for _ in 0..600 {
            mesh.run_for(secs(1) / 10);
            let mut views = [1, 2, 3, 6].into_iter().filter_map(|it| mesh.group(it, group));
            assert!(
                views.all(|it| it.questions.is_empty() && it.waiting_singly.is_empty()),
                "{period}, {inviter}"
            );
        }
        goes_on(&mut mesh, group, [1, 2, 3, 6], &[0, 4, 5]);
        assert!([1, 2, 3, 6].iter().all(|&it| wronged(&mesh, it, group) == [4].into()));
    }
}

#[test]
fn a_puppet_that_a_later_member_does_not_know_for_one_goes_once_an_older_member_is_in_reach() {
    let (mut mesh, group) = written_beside_a_puppet();
    mesh.inflict(1, NodeFault::Start);
    goes_on(&mut mesh, group, [1, 3], &[0, 2]);
}

/// Whichever member is the first to record the loss: here it is the guest.
#[test]
fn a_record_by_the_lost_devices_own_guest_is_seconded_by_an_older_member() {
    let (mut mesh, group) = organised(5, 3);
    mesh.inflict(2, NodeFault::Kill);
    mesh.add(0, group, 3);
    mesh.run_for(secs(60));
    mesh.inflict(1, NodeFault::Kill);
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(20));
    assert!(mesh.group(3, group).unwrap().members.len() == 3);
    for returning in [1, 2] {
        mesh.inflict(returning, NodeFault::Start);
        mesh.run_for(secs(20));
    }
    goes_on(&mut mesh, group, 1..4, &[0]);
}

/// The puppet's node answers every claim, so waiting would not get rid of it.
#[test]
fn a_thief_who_makes_its_puppet_the_admin_and_messages_expire_has_both_undone() {
    for stays_an_admin in [false, true] {
        let (mut mesh, group) = organised(6, 4);
        mesh.run_for(secs(60));
        mesh.add(0, group, 4);
        mesh.run_for(secs(3));
        let admins = [4, 0].map(|it| mesh.person(it));
        mesh.command(0, |node, now| {
            node.set(now, group, Setting::Keep(Some(60)))?;
            node.choose_admins(now, group, &admins[..1 + usize::from(stays_an_admin)])
        });
        mesh.run_for(secs(3));
        mesh.revoke(5, 0, 30);
        goes_on(&mut mesh, group, 1..4, &[0, 4]);
        let view = mesh.group(3, group).unwrap();
        assert_eq!((view.keep_s, view.authority.admins), (None, vec![]));
    }
}

#[test]
fn the_admins_whom_a_thief_has_unmade_are_put_back() {
    let (mut mesh, group) = organised(5, 4);
    let admins = [0, 1].map(|it| mesh.person(it));
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(120));
    mesh.command(1, |node, now| node.choose_admins(now, group, &[]));
    mesh.run_for(secs(5));
    mesh.revoke(4, 1, 30);
    mesh.run_for(secs(60));
    let now = mesh.group(2, group).unwrap().authority.admins;
    assert_eq!(now, admins[..1], "the group has no admins");
}

#[test]
fn an_admin_whom_a_thief_has_replaced_by_its_puppet_is_one_again_once_brought_back() {
    for commits in 0..6 {
        let (mut mesh, group) = organised(7, 5);
        mesh.commit(0, group, commits);
        let (admins, usurpers) =
            ([0, 2, 3].map(|it| mesh.person(it)), [0, 5].map(|it| mesh.person(it)));
        mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
        mesh.run_for(secs(120));
        mesh.add(0, group, 5);
        mesh.remove(0, group, 3);
        mesh.command(0, |node, now| node.choose_admins(now, group, &usurpers));
        mesh.run_for(secs(5));
        mesh.revoke(6, 0, 30);
        goes_on(&mut mesh, group, [1, 2, 4], &[0, 3, 5]);
        crate::owners_choices::answer(&mut mesh, group, true);
        assert_eq!(mesh.group(4, group).unwrap().authority.admins, admins[1..2]);
        bring_all_back(&mut mesh, 2, group);
        goes_on(&mut mesh, group, 1..5, &[0, 5]);
        assert_eq!(mesh.group(4, group).unwrap().authority.admins, admins[1..]);

        mesh.command(2, |node, now| node.choose_admins(now, group, &[]));
        mesh.run_for(secs(20));
        assert_eq!(mesh.group(4, group).unwrap().authority.admins, []);
    }
}

#[test]
fn admins_are_put_back_only_once_the_longest_standing_member_is_in_reach() {
    let (mut mesh, group) = organised(5, 4);
    let admins = [0, 2, 1].map(|it| mesh.person(it));
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(120));
    mesh.inflict(0, NodeFault::Kill);
    mesh.command(1, |node, now| node.choose_admins(now, group, &[]));
    mesh.run_for(secs(5));
    mesh.revoke(4, 1, 30);
    mesh.run_for(secs(60));
    assert_eq!(mesh.group(3, group).unwrap().authority.admins, []);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(30));
    assert_eq!(mesh.group(3, group).unwrap().authority.admins, admins[..2]);
}

#[test]
fn admins_who_were_chosen_before_the_loss_stay_and_the_puppets_go_whoever_is_left() {
    for chosen in [0..1, 0..2] {
        let (mut mesh, group) = organised(6, 4);
        let admins = Vec::from_iter(chosen.map(|it| mesh.person(it)));
        mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
        mesh.run_for(secs(60));
        mesh.add(0, group, 4);
        mesh.remove(0, group, 3);
        mesh.run_for(secs(3));
        mesh.revoke(5, 0, 30);
        goes_on(&mut mesh, group, 1..3, &[0, 3, 4]);
        let view = mesh.group(2, group).unwrap();
        assert_eq!(view.authority.admins, admins[1..]);
        assert_eq!(view.may_bring_back, admins.len() == 1);
        bring_all_back(&mut mesh, 1, group);
        goes_on(&mut mesh, group, 1..4, &[0, 4]);
    }
}

/// Nodes 0 and 1 are the admins, and the second is off. The thief of the first has invited node 5.
fn robbed_while_the_admin_is_off(enrolled: &[NodeIndex]) -> (Script, GroupId) {
    let mut mesh = Script::start_with(1, 7, reference_link());
    mesh.enrol(NodeSet::from_iter(enrolled.iter().copied()), [6]);
    let (mut mesh, group) = settled_on(mesh, 5);
    let admins = [0, 1].map(|it| mesh.person(it));
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(60));
    mesh.inflict(1, NodeFault::Kill);
    mesh.add(0, group, 5);
    mesh.run_for(secs(3));
    mesh.revoke(6, 0, 30);
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test]
fn the_puppets_go_although_the_only_honest_admin_is_away() {
    for enrolled in [&[0, 1, 2, 3, 4, 6][..], &[0, 1, 2, 3, 6]] {
        let (mut mesh, group) = robbed_while_the_admin_is_off(enrolled);
        assert!((2..5).all(|it| mesh.roster(it, group) == (1..5).into()), "the puppet stays");
        mesh.send(2, group, "help");
        mesh.wait_for(secs(3), |mesh| mesh.inbox(4, group) == ["help"]);
        mesh.inflict(1, NodeFault::Start);
        goes_on(&mut mesh, group, 1..5, &[0, 5]);
        assert_eq!(mesh.group(2, group).unwrap().authority.admins, [mesh.person(1)]);
        assert!(!member(&mesh, 2, group, 5).is_lost);
    }
}

/// Nodes 3 and 4 belong to no organisation, and hear of the loss only from node 2.
#[test]
fn a_member_whom_nobody_in_reach_believes_writes_nothing_and_waits_quietly_for_an_admin() {
    let (mut mesh, group) = robbed_while_the_admin_is_off(&[0, 1, 2, 6]);
    mesh.run_for(secs(20));
    let (epoch, _) = (mesh.epoch(3, group).unwrap().id, mesh.send(2, group, "secret"));
    mesh.run_for(secs(120));
    assert!(mesh.epoch(3, group).unwrap().id == epoch && !mesh.roster(3, group).contains(0));
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(10));
    goes_on(&mut mesh, group, 1..5, &[0, 5]);
    assert!(mesh.inbox(3, group).contains(&"secret".into()) && mesh.inbox(5, group).is_empty());
}

#[test]
fn a_puppet_goes_although_one_enrolled_member_and_no_admin_is_in_reach() {
    let (mut mesh, group) = robbed_while_the_admin_is_off(&[0, 1, 2, 6]);
    mesh.run_for(secs(60));
    assert!(!mesh.roster(3, group).contains(5), "the puppet stays");
}

#[test]
fn a_puppet_goes_although_the_thief_has_made_it_the_only_admin() {
    let mut mesh = Script::start(6);
    mesh.enrol([0, 1, 5], [5]);
    let (mut mesh, group) = settled_on(mesh, 4);
    mesh.run_for(secs(60));
    mesh.add(0, group, 4);
    mesh.run_for(secs(3));
    let admins = [mesh.person(4)];
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(3));
    mesh.revoke(5, 0, 30);
    mesh.wait_for(secs(5), |mesh| knows_of_a_loss(mesh, 1));
    mesh.run_for(secs(3));
    mesh.send(2, group, "secret");
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
    assert!(mesh.inbox(4, group).is_empty(), "the puppet reads it");
}

/// Node 3 has come after the puppet. It can't tell node 2 from a member who oversteps.
#[test]
fn a_later_member_who_cannot_take_the_word_of_one_who_is_no_admin_is_asked() {
    for enrolled in [&[0, 1, 2, 3, 5][..], &[0, 1, 2, 5]] {
        let mut mesh = Script::start(6);
        mesh.enrol(NodeSet::from_iter(enrolled.iter().copied()), [5]);
        let (mut mesh, group) = settled_on(mesh, 3);
        let admins = [0, 1].map(|it| mesh.person(it));
        mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
        mesh.run_for(secs(60));
        mesh.add(0, group, 4);
        mesh.run_for(secs(3));
        mesh.add(1, group, 3);
        mesh.converge(group, 0..5);
        mesh.inflict(1, NodeFault::Kill);
        mesh.revoke(5, 0, 30);
        mesh.run_for(secs(20));
        check_asked_about(&mut mesh, group, &[2, 3], 4);
        mesh.inflict(1, NodeFault::Start);
        goes_on(&mut mesh, group, 1..4, &[0, 4]);
        assert!(mesh.inbox(1, group).contains(&"secret".into()) && mesh.inbox(4, group).is_empty());
    }
}

/// Node 2 was away, and takes the lost admin's earlier guest for a puppet.
#[test]
fn a_member_who_is_no_admin_and_was_away_puts_out_no_guest_whom_the_others_know_better() {
    let (mut mesh, group) = organised(6, 4);
    let admins = [0, 1].map(|it| mesh.person(it));
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(5));
    mesh.inflict(2, NodeFault::Kill);
    mesh.add(0, group, 4);
    mesh.run_for(secs(60));
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(10));
    mesh.partition([NodeSet::from([2, 5]), NodeSet::from([0, 1, 3, 4])]);
    mesh.revoke(5, 0, 30);
    mesh.run_for(secs(20));
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.converge(group, 1..5);
}

#[test]
fn someone_whom_the_lost_device_had_rightly_removed_stays_out() {
    let (mut mesh, group) = organised(6, 5);
    mesh.remove(0, group, 4);
    mesh.run_for(secs(60));
    mesh.remove(0, group, 3);
    mesh.run_for(secs(10));
    mesh.revoke(5, 0, 30);
    let (lost, rightly) = (mesh.person(0), mesh.person(4));
    mesh.command(5, |node, now| node.deputise(now, lost, rightly));
    mesh.converge(group, [1, 2]);

    assert_eq!(wronged(&mesh, 1, group), [3].into());
    for node in [1, 4] {
        let error = refusal(&mut mesh, node, |node, now| node.bring_back(now, group, &[rightly]));
        assert_eq!(error, Error::NothingToConfirm);
    }
    bring_all_back(&mut mesh, 1, group);
    goes_on(&mut mesh, group, 1..4, &[0, 4]);
}

#[test]
fn those_who_are_not_chosen_are_offered_no_more() {
    let (mut mesh, group) = organised(5, 4);
    (2..4).for_each(|victim| _ = mesh.remove(0, group, victim));
    mesh.run_for(secs(5));
    mesh.revoke(4, 0, 30);
    mesh.converge(group, [1]);
    let chosen = [mesh.person(2)];
    mesh.command(1, |node, now| node.bring_back(now, group, &chosen));
    mesh.run_for(secs(1));
    mesh.restart(1, NodeFault::PowerLoss);
    goes_on(&mut mesh, group, 1..3, &[0, 3]);
    assert!(wronged(&mesh, 1, group).is_empty());
}

/// Officer 4 has rightly revoked node 6. Its thief revokes officer 3, and node 2.
#[test]
fn a_thief_who_is_an_officer_and_its_revoker_are_both_out_until_the_organisations_key_rules() {
    let mut mesh = Script::start_with(1, 7, reference_link());
    mesh.enrol(0..7, [3, 4]);
    let (mut mesh, group) = settled_on(mesh, 5);
    mesh.revoke(4, 6, 0);
    mesh.run_for(secs(60));
    mesh.revoke(3, 4, 5);
    mesh.revoke(4, 3, 0);
    mesh.revoke(4, 2, 0);
    goes_on(&mut mesh, group, 0..2, &[2, 3, 4]);
    let bystander = mesh.person(0);
    for officer in [3, 4] {
        let error = refusal(&mut mesh, officer, |node, now| node.revoke(now, bystander, 0));
        assert_eq!(error, Error::Revoked);
    }

    let upheld = Some(vec![mesh.person(6)]);
    let at_unix_s = mesh.node(5).unwrap().1.unix_s;
    let ruling = Order::Revoke { at_unix_s, age_s: 30, upheld };
    let ruling = Script::organisation().announce(mesh.person(4), ruling).unwrap().to_text();
    mesh.command(5, |node, now| node.take_notice(now, &ruling));
    mesh.run_for(secs(10));
    for node in 0..7 {
        let lost = mesh.node(node).unwrap().0.organisation().unwrap().lost;
        let is_lost = |&it: &NodeIndex| lost.iter().any(|lost| lost.person == mesh.person(it));
        assert_eq!(Vec::from_iter((0..7).filter(is_lost)), [4, 6]);
    }
    assert_eq!(member(&mesh, 0, group, 3).seat, SeatState::Removed, "a ruling seats nobody");
    assert_eq!(wronged(&mesh, 0, group), (2..4).into());
    bring_all_back(&mut mesh, 0, group);
    goes_on(&mut mesh, group, 0..4, &[4]);
}

#[test]
fn a_revocation_also_ends_a_seat_in_a_group_that_an_outsider_founded() {
    let mut mesh = Script::start(5);
    mesh.enrol(1..5, [4]);
    let (mut mesh, group) = settled_on(mesh, 4);
    mesh.revoke(4, 3, 0);
    goes_on(&mut mesh, group, 0..3, &[3]);
}

#[test]
fn a_revocation_ends_a_seat_where_no_other_member_is_of_the_organisation() {
    revoke_among_outsiders(|_| ());
}

#[test]
#[should_panic(expected = "the lost device keeps its seat")]
fn known_issue_a_revocation_ends_a_seat_among_outsiders_although_the_device_does_not_hear_of_it() {
    revoke_among_outsiders(|mesh| mesh.partition([0..3, 3..4]));
}

fn revoke_among_outsiders(before: fn(&mut Script)) {
    let mut mesh = Script::start(4);
    mesh.enrol([0, 3], [3]);
    let (mut mesh, group) = settled_on(mesh, 3);
    before(&mut mesh);
    mesh.revoke(3, 0, 0);
    mesh.run_for(secs(60));
    assert!(mesh.agree(group, 1..3) && (1..3).all(|it| mesh.roster(1, group).contains(it)));
    assert!(!mesh.roster(1, group).contains(0), "the lost device keeps its seat");
}

/// Node 1 does what it can: it seals nothing while the lost device has a seat.
#[test]
fn in_an_outsiders_group_with_admins_only_those_can_end_a_revoked_keys_seat() {
    let mut mesh = Script::start(4);
    mesh.enrol(1..4, [3]);
    let (mut mesh, group) = settled_on(mesh, 3);
    let admins = [mesh.person(0)];
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(5));
    mesh.revoke(3, 2, 0);
    mesh.run_for(secs(5));
    mesh.send(1, group, "secret");
    mesh.run_for(secs(60));
    assert!(mesh.roster(0, group).contains(2) && mesh.inbox(0, group).is_empty());
    mesh.remove(0, group, 2);
    goes_on(&mut mesh, group, 0..2, &[2]);
    assert!(mesh.inbox(0, group) == ["secret"] && mesh.inbox(2, group).is_empty());
}

#[test]
fn a_few_members_of_a_large_group_record_a_loss_and_not_all() {
    let (mut mesh, group) = organised(61, 60);
    let removals =
        |mesh: &Script| tidewater_core::forensics::ledger(mesh.disk(0), group).updates().count();
    let before = removals(&mesh);
    mesh.revoke(60, 59, 0);
    goes_on(&mut mesh, group, 0..59, &[59]);
    assert!(removals(&mesh) - before <= 6, "{} records", removals(&mesh) - before);
}

#[test]
fn a_members_fast_clock_costs_an_earlier_guest_one_tap() {
    for fast in 1..3 {
        let mut mesh = Script::start(6);
        mesh.inflict(fast, NodeFault::Clock(600.0));
        mesh.enrol(0..6, [5]);
        let (mut mesh, group) = settled_on(mesh, 3);
        mesh.add(0, group, 3);
        mesh.run_for(secs(130));
        mesh.add(0, group, 4);
        mesh.converge(group, 0..5);
        // The member with the right clock hears of it second.
        mesh.inflict(3 - fast, NodeFault::Pause);
        mesh.inflict(3, NodeFault::Pause);
        mesh.revoke(5, 0, 30);
        mesh.run_for(secs(20));
        tap_back(&mut mesh, fast, group, 3);
        [3 - fast, 3].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Resume));
        goes_on(&mut mesh, group, 1..4, &[0, 4]);
    }
}

/// Node 0 is an officer whose kit has everyone. Returns the others, its contacts first.
fn with_a_whole_kit(nodes: NodeIndex) -> (Script, Vec<NodeIndex>) {
    let mut mesh = Script::start_with(1, nodes, reference_link());
    for node in 0..nodes {
        let certificate =
            Script::organisation().certify(mesh.person(node), ("Someone", ""), node == 0).unwrap();
        let kit = (1..nodes).filter(|_| node == 0);
        let colleagues = kit.map(|it| Card::from_text(&mesh.card(it)).unwrap()).collect();
        mesh.enrol_with(node, &Enrolment { certificate, colleagues }.to_text());
    }
    let mut others = Vec::from_iter(1..nodes);
    others.sort_by_key(|&it| (mesh.person(it) < mesh.person(0), mesh.person(it)));
    (mesh, others)
}

#[test]
fn a_revocation_reaches_an_officers_own_camp_though_none_of_its_contacts_is_there() {
    for is_on_at_first in [true, false] {
        let (mut mesh, others) = with_a_whole_kit(40);
        let camp = [others[20], others[25], others[30]];
        let group = mesh.create_group(camp);
        let elsewhere = others.iter().filter(|it| !is_on_at_first || !camp.contains(it));
        elsewhere.for_each(|&it| mesh.inflict(it, NodeFault::Kill));
        mesh.revoke(0, camp[2], 0);
        if !is_on_at_first {
            mesh.run_for(secs(600));
            camp.iter().for_each(|&it| mesh.inflict(it, NodeFault::Start));
        }
        let limit = secs(if is_on_at_first { 15 } else { 240 });
        mesh.wait_for(limit, |mesh| mesh.roster(camp[0], group) == [camp[0], camp[1]].into());
    }
}

#[test]
fn an_officer_who_starts_hears_at_once_from_whichever_contact_is_on() {
    for on in 0..6 {
        let (mut mesh, others) = with_a_whole_kit(8);
        // That syncs the enrolment too.
        mesh.create_group([0]);
        mesh.run_for(secs(1));
        mesh.inflict(0, NodeFault::Kill);
        let order = Order::Revoke { at_unix_s: 0, age_s: 0, upheld: None };
        let notice = Script::organisation().announce(mesh.person(others[6]), order).unwrap();
        mesh.command(others[on], |node, now| node.take_notice(now, &notice.to_text()));
        others
            .iter()
            .filter(|&&it| it != others[on])
            .for_each(|&it| mesh.inflict(it, NodeFault::Kill));
        mesh.run_for(secs(60));
        mesh.inflict(0, NodeFault::Start);
        mesh.run_for(secs(2));
        assert!(knows_of_a_loss(&mesh, 0), "contact {on}");
    }
}

#[test]
fn a_revoked_device_that_is_wiped_says_that_it_is_lost() {
    assert_it_is_told_after_a_wipe(|mesh| mesh.keep_papers(3));
}

#[test]
#[should_panic(expected = "it is never told")]
fn known_issue_a_revoked_device_that_is_wiped_to_a_bare_secret_says_that_it_is_lost() {
    assert_it_is_told_after_a_wipe(|_| {});
}

fn assert_it_is_told_after_a_wipe(prepare: impl Fn(&mut Script)) {
    let (mut mesh, _) = organised(5, 4);
    prepare(&mut mesh);
    mesh.revoke(4, 3, 0);
    mesh.run_for(secs(60));
    mesh.restart(3, NodeFault::Wipe);
    mesh.run_for(secs(600));
    let organisation = mesh.node(3).unwrap().0.organisation();
    assert!(organisation.is_some_and(|it| it.is_lost), "it is never told");
}

/// Node 0 founds a group with two colleagues and an outsider, in one join. Node 4 is an officer.
fn founded_with_an_outsider(ran_s: u64, age_s: u32) -> (Script, GroupId) {
    let mut mesh = Script::start_with(1, 5, reference_link());
    mesh.enrol(NodeSet::from_iter([0, 1, 2, 4]), [4]);
    mesh.run_for(secs(120));
    let (mut mesh, group) = settled_on(mesh, 4);
    mesh.run_for(secs(ran_s));
    mesh.revoke(4, 0, age_s);
    mesh.run_for(secs(30));
    (mesh, group)
}

#[test]
fn an_outsider_whom_a_thief_adds_in_one_join_with_colleagues_reads_nothing_and_goes_at_a_tap() {
    let (mut mesh, group) = founded_with_an_outsider(5, 60);
    let outsider = mesh.person(3);
    assert!((1..3).all(|it| mesh.group(it, group).unwrap().suspects == [outsider]));
    mesh.send(1, group, "secret");
    mesh.run_for(secs(30));
    mesh.remove(2, group, 3);
    goes_on(&mut mesh, group, 1..3, &[3]);
    assert!(mesh.inbox(3, group).is_empty());
}

#[test]
fn an_outsider_who_came_with_colleagues_stays_at_their_word_or_if_that_was_before_the_loss() {
    let (mut mesh, group) = founded_with_an_outsider(5, 60);
    let outsider = mesh.person(3);
    (1..3).for_each(|it| mesh.command(it, |node, now| node.withdraw(now, group, outsider)));
    goes_on(&mut mesh, group, 1..4, &[0]);

    let (mut mesh, group) = founded_with_an_outsider(120, 10);
    goes_on(&mut mesh, group, 1..4, &[0]);
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(60));
    assert!(mesh.group(1, group).unwrap().suspects.is_empty());
}
