//! What is left of the work of an officer's thief, once the organisation's key has ruled.

use tidewater_core::{
    GroupId,
    ledger::settings::Setting,
    organisation::notice::{Notice, Order},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{reference_link, secs, settled_on};

const GUEST: NodeIndex = 4;
const OFFICER: NodeIndex = 6;

/// Nodes 0 to 3 are a group, and node 3 has invited the guest.
fn with_a_guest(seed: u64) -> (Script, GroupId) {
    let mut mesh = Script::start_with(seed, 7, reference_link());
    mesh.enrol(0..7, [OFFICER]);
    let (mut mesh, group) = settled_on(mesh, 4);
    mesh.run_for(secs(120));
    mesh.add(3, group, GUEST);
    mesh.converge(group, 0..5);
    (mesh, group)
}

fn revoke(mesh: &mut Script, age_s: u32) {
    mesh.run_for(secs(10));
    mesh.revoke(OFFICER, 3, age_s);
    mesh.run_for(secs(20));
}

fn revocations(mesh: &Script) -> Vec<Notice> {
    let all = mesh.node(0).unwrap().0.revocations();
    all.iter().map(|it| Notice::from_text(&it.notice).unwrap()).collect()
}

fn rule(mesh: &mut Script, upheld: &[Notice]) {
    let upheld = Some(upheld.iter().map(Notice::fingerprint).collect());
    let order = Order::Revoke { at_unix_s: mesh.node(0).unwrap().1.unix_s, age_s: 30, upheld };
    let ruling = Script::organisation().announce(mesh.person(OFFICER), order).unwrap().to_text();
    mesh.command(0, |node, now| node.take_notice(now, &ruling));
    mesh.run_for(secs(20));
}

fn wronged(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<NodeIndex> {
    let wronged = mesh.group(node, group).unwrap().wronged;
    (0..mesh.nodes()).filter(|&it| wronged.contains(&mesh.person(it))).collect()
}

fn bring_back(mesh: &mut Script, group: GroupId, people: &[NodeIndex]) {
    let people = Vec::from_iter(people.iter().map(|&it| mesh.person(it)));
    mesh.command(0, |node, now| node.bring_back(now, group, &people));
    mesh.run_for(secs(10));
}

fn keep(mesh: &mut Script, by: NodeIndex, group: GroupId, keep_s: Option<u32>) {
    mesh.command(by, |node, now| node.set(now, group, Setting::Keep(keep_s)));
}

#[test]
fn after_a_ruling_the_thief_cannot_date_an_upheld_loss_earlier() {
    let (mut mesh, group) = with_a_guest(1);
    revoke(&mut mesh, 1);
    mesh.partition([0..OFFICER, OFFICER..7]);
    let rightful = revocations(&mesh);
    rule(&mut mesh, &rightful);
    revoke(&mut mesh, 100);
    mesh.heal();
    mesh.wait_for(secs(3600), |mesh| revocations(mesh).len() == 3);
    mesh.run_for(secs(20));
    assert_eq!(mesh.roster(0, group), [0, 1, 2, GUEST].into());
    assert!(wronged(&mesh, 0, group).is_empty(), "the upheld revocation stands");
}

#[test]
fn if_it_did_so_before_the_guest_is_offered_and_the_lost_devices_puppet_is_not() {
    for age_s in [100, 14 * 86_400] {
        let (mut mesh, group) = with_a_guest(1);
        mesh.run_for(secs(30));
        mesh.add(3, group, 5);
        revoke(&mut mesh, 20);
        let rightful = revocations(&mesh);
        revoke(&mut mesh, age_s);
        assert_eq!(mesh.roster(0, group), (0..3).into());
        rule(&mut mesh, &rightful);
        (0..3).for_each(|node| assert_eq!(wronged(&mesh, node, group), [GUEST]));
    }
}

/// Node 2 is off for the revocation, or is cut off with it while the others hear the ruling.
#[test]
fn a_ruling_gives_back_a_victims_guests_name_and_time_to_keep() {
    for seed in 1..=24 {
        let (mut mesh, group) = with_a_guest(seed);
        mesh.add(GUEST, group, 5);
        keep(&mut mesh, 0, group, Some(60));
        mesh.run_for(secs(5));
        keep(&mut mesh, 3, group, None);
        mesh.command(3, |node, now| node.rename(now, group, "boats"));
        mesh.run_for(secs(5));
        match seed % 3 {
            1 => mesh.inflict(2, NodeFault::Kill),
            2 => mesh.partition([vec![0, 1, 3, 4, 5], vec![2, OFFICER]].map(NodeSet::from_iter)),
            _ => {}
        }
        revoke(&mut mesh, if seed % 2 == 0 { 3600 } else { 100 });
        rule(&mut mesh, &[]);
        mesh.heal();
        if seed % 3 == 1 {
            mesh.inflict(2, NodeFault::Start);
        }
        mesh.run_for(secs(60));
        (0..3).for_each(|it| assert_eq!(wronged(&mesh, it, group), [3, 4, 5], "seed {seed}"));
        bring_back(&mut mesh, group, &[3, 4, 5]);
        mesh.converge(group, 0..6);
        let view = mesh.group(2, group).unwrap();
        assert_eq!((view.keep_s, view.name.as_str()), (None, "boats"), "seed {seed}");

        // What members choose from then on is their own doing.
        keep(&mut mesh, 1, group, Some(60));
        mesh.remove(1, group, 5);
        mesh.run_for(secs(20));
        assert_eq!(mesh.group(0, group).unwrap().keep_s, Some(60));
        assert!((0..3).all(|it| wronged(&mesh, it, group).is_empty()));
    }
}

#[test]
fn a_guest_who_was_removed_before_the_false_revocation_or_declined_after_it_is_not_offered() {
    let (mut mesh, group) = with_a_guest(1);
    mesh.add(3, group, 5);
    mesh.run_for(secs(5));
    mesh.remove(1, group, 5);
    revoke(&mut mesh, 100);
    rule(&mut mesh, &[]);
    (0..3).for_each(|node| assert_eq!(wronged(&mesh, node, group), [3, GUEST]));
    bring_back(&mut mesh, group, &[3]);
    assert!(wronged(&mesh, 0, group).is_empty());
}

/// Node 2 takes the return to the old settings and the revocation at once.
#[test]
fn a_member_who_was_away_does_not_bring_back_an_expiry_that_was_ended_on_purpose() {
    let (mut mesh, group) = with_a_guest(1);
    let name = mesh.group(0, group).unwrap().name;
    keep(&mut mesh, 3, group, Some(60));
    mesh.command(3, |node, now| node.rename(now, group, "boats"));
    mesh.run_for(secs(5));
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    keep(&mut mesh, 0, group, None);
    mesh.command(0, |node, now| node.rename(now, group, &name));
    revoke(&mut mesh, 100);
    rule(&mut mesh, &[]);
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Start));
    mesh.run_for(secs(60));
    let view = mesh.group(0, group).unwrap();
    assert_eq!((view.keep_s, view.name), (None, name));
}

/// The guest sees no puppet, so it is the first to undo the victim's choice.
#[test]
fn a_victims_time_comes_back_at_once_if_it_is_longer_and_else_with_whoever_undid_it() {
    for (before, chosen) in [(Some(600), None), (None, Some(86_400))] {
        let (mut mesh, group) = with_a_guest(1);
        keep(&mut mesh, 0, group, before);
        mesh.run_for(secs(5));
        keep(&mut mesh, 3, group, chosen);
        revoke(&mut mesh, 100);
        assert_eq!(mesh.group(0, group).unwrap().keep_s, None, "the longer time holds");
        rule(&mut mesh, &[]);
        if chosen.is_some() {
            bring_back(&mut mesh, group, &[3, GUEST]);
        }
        assert_eq!(mesh.group(0, group).unwrap().keep_s, chosen);
    }
}

#[test]
fn a_ruling_that_is_corrected_leaves_no_name_or_expiry_of_a_real_thiefs() {
    let (mut mesh, group) = with_a_guest(1);
    let name = mesh.group(0, group).unwrap().name;
    mesh.run_for(secs(120));
    keep(&mut mesh, 3, group, Some(60));
    mesh.command(3, |node, now| node.rename(now, group, "thief"));
    revoke(&mut mesh, 20);
    let rightful = revocations(&mesh);
    rule(&mut mesh, &[]);
    rule(&mut mesh, &rightful);
    let view = mesh.group(0, group).unwrap();
    assert_eq!((view.keep_s, view.name), (None, name));
}

/// Node 2 takes the removal and the revocation at once, and node 0 has signed the one and recorded the other.
#[test]
fn a_guest_who_was_removed_on_purpose_is_not_offered_to_a_member_who_was_away() {
    let (mut mesh, group) = with_a_guest(1);
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.remove(0, group, GUEST);
    revoke(&mut mesh, 100);
    rule(&mut mesh, &[]);
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(60));
    assert!(wronged(&mesh, 2, group).contains(&3));
    assert!(
        !wronged(&mesh, 2, group).contains(&GUEST),
        "someone who was rightly removed is offered"
    );
}

#[test]
fn a_ruling_gives_back_a_victims_choice_of_admins() {
    let (mut mesh, group) = with_a_guest(1);
    let admins = [0, 3].map(|it| mesh.person(it));
    mesh.command(0, |node, now| node.choose_admins(now, group, &admins));
    mesh.run_for(secs(5));
    let admins = [0, 1, 3].map(|it| mesh.person(it));
    mesh.command(3, |node, now| node.choose_admins(now, group, &admins));
    revoke(&mut mesh, 100);
    rule(&mut mesh, &[]);
    bring_back(&mut mesh, group, &[3, GUEST]);
    let now = mesh.group(0, group).unwrap().authority.admins;
    assert!(
        now.len() == 3 && admins.iter().all(|it| now.contains(it)),
        "the group is left without admins"
    );
}

#[test]
fn a_member_who_was_wiped_since_is_offered_a_thiefs_victims() {
    let (mut mesh, group) = with_a_guest(1);
    mesh.run_for(secs(60));
    mesh.remove(3, group, 2);
    revoke(&mut mesh, 30);
    assert_eq!(wronged(&mesh, 1, group), [2]);
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(60));
    assert_eq!(wronged(&mesh, 1, group), [2], "the wiped member is offered nobody");
}

#[test]
fn a_victims_name_comes_back_although_everyone_else_has_been_wiped_since_the_ruling() {
    let (mut mesh, group) = with_a_guest(1);
    mesh.command(3, |node, now| node.rename(now, group, "boats"));
    revoke(&mut mesh, 100);
    rule(&mut mesh, &[]);
    for node in 0..3 {
        mesh.restart(node, NodeFault::Wipe);
        mesh.run_for(secs(60));
    }
    assert_eq!(wronged(&mesh, 0, group), [3, GUEST]);
    bring_back(&mut mesh, group, &[3]);
    assert_eq!(mesh.group(1, group).unwrap().name, "boats");
}
