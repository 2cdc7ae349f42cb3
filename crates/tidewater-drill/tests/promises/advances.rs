//! A member who has missed a long ledger talks before that has come, and skips no removal by it.

use tidewater_core::{
    GroupId,
    api::{Content, DeliveryState, Error, Happening},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{has, member, secs, settled_on};

const AWAY: NodeIndex = 2;
const LAST_NAME: &str = "the last name";

/// On radios that take over twenty seconds for what [`rename_often`] makes.
fn group_of(nodes: NodeIndex, members: NodeIndex) -> (Script, GroupId) {
    let link = LinkKeys { node_kbit_s: Some(256.0), delay_ms: Some(10.0), ..LinkKeys::default() };
    settled_on(Script::start_with(1, nodes, link), members)
}

fn rename_often(mesh: &mut Script, group: GroupId) {
    for step in 0..2500 {
        mesh.command(step % 2, |node, now| node.rename(now, group, &format!("{step:x<80}")));
        mesh.run_for(secs(1));
    }
    mesh.command(0, |node, now| node.rename(now, group, LAST_NAME));
    mesh.run_for(secs(5));
}

fn has_ledger(mesh: &Script, group: GroupId) -> bool {
    mesh.group(AWAY, group).unwrap().name == LAST_NAME
}

/// While node 2 is off, node 3 is removed and node 4 joins.
fn after_a_change_of_members() -> (Script, GroupId) {
    let (mut mesh, group) = group_of(5, 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    mesh.remove(0, group, 3);
    mesh.add(1, group, 4);
    rename_often(&mut mesh, group);
    mesh.inflict(AWAY, NodeFault::Start);
    (mesh, group)
}

#[test]
fn a_returner_talks_with_the_members_of_today_before_its_ledger_has_come() {
    let (mut mesh, group) = after_a_change_of_members();
    let id = mesh.send(AWAY, group, "back");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(4, group) == ["back"]);
    // On such a radio, a member is busy while it sends a page of the ledger.
    let content = Content { text: "welcome".to_owned(), ..Content::default() };
    while mesh.call(4, |node, now| node.send(now, group, content.clone(), None))
        == Some(Err(Error::Busy))
    {
        mesh.run_for(secs(1));
    }
    mesh.wait_for(secs(3), |mesh| mesh.inbox(AWAY, group) == ["welcome"]);
    assert!(!has_ledger(&mesh, group) && mesh.agree(group, [0, 1, AWAY, 4]));
    assert_eq!(member(&mesh, AWAY, group, 4).name, member(&mesh, 0, group, 4).name);
    let events = mesh.events(AWAY, group);
    assert!(events.iter().filter_map(Happening::message).all(|it| !it.after_removal));

    let head = mesh.epoch(0, group).unwrap().id;
    mesh.wait_for(secs(90), |mesh| has_ledger(mesh, group));
    assert_eq!(mesh.converge(group, [0, 1, AWAY, 4]), head, "the returner has committed");
    let view = mesh.group(AWAY, group).unwrap();
    assert!(view.questions.is_empty() && view.waiting.is_none() && view.members.len() == 4);
    assert_eq!(mesh.delivery(AWAY, group, id).state, DeliveryState::Saved);
    assert!(!has(&mesh, 3, group, "back"));
}

#[test]
fn a_removal_that_is_made_while_a_returners_ledger_is_coming_holds_for_what_it_writes_next() {
    let (mut mesh, group) = after_a_change_of_members();
    mesh.wait_for(secs(10), |mesh| mesh.group(AWAY, group).unwrap().waiting.is_none());
    mesh.remove(0, group, 4);
    mesh.run_for(secs(1));
    mesh.send(AWAY, group, "secret");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(1, group) == ["secret"]);
    assert!(!has_ledger(&mesh, group));
    mesh.run_for(secs(60));
    assert!(!has(&mesh, 4, group, "secret"));
}

#[test]
fn a_returner_whose_ledger_never_comes_asks_about_those_whom_its_epoch_has_left_out() {
    let (mut mesh, group) = group_of(4, 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    mesh.inflict(3, NodeFault::Kill);
    mesh.remove(0, group, 3);
    rename_often(&mut mesh, group);
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 0..3));
    mesh.partition([0..2, 2..4]);
    mesh.restart(AWAY, NodeFault::Kill);
    mesh.inflict(3, NodeFault::Start);
    mesh.send(AWAY, group, "secret");
    mesh.run_for(secs(60));
    assert_eq!(mesh.group(AWAY, group).unwrap().questions, [mesh.person(3)]);

    mesh.heal();
    mesh.wait_for(secs(120), |mesh| mesh.inbox(0, group) == ["secret"]);
    mesh.converge(group, 0..3);
    assert!(mesh.group(AWAY, group).unwrap().questions.is_empty());
    assert!(!has(&mesh, 3, group, "secret"));
}

/// Node 4 alone knows that node 3 is out, and has a long ledger of its own.
#[test]
fn a_returner_seals_nothing_for_someone_whom_a_member_it_has_heard_has_removed() {
    let (mut mesh, group) = group_of(5, 5);
    mesh.inflict(AWAY, NodeFault::Kill);
    mesh.partition([NodeSet::from(0..4), [4].into()]);
    for step in 0..1000 {
        mesh.command(4, |node, now| node.rename(now, group, &format!("{step:y<80}")));
        mesh.run_for(secs(1));
    }
    mesh.remove(4, group, 3);
    rename_often(&mut mesh, group);
    mesh.heal();
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.send(AWAY, group, "secret");
    mesh.wait_for(secs(20), |mesh| mesh.agree(group, [0, AWAY]));
    assert!(!has_ledger(&mesh, group) && mesh.roster(AWAY, group) == NodeSet::from(0..5));
    mesh.wait_for(secs(300), |mesh| mesh.inbox(0, group) == ["secret"]);
    mesh.run_for(secs(30));
    assert!(!has(&mesh, 3, group, "secret"));
}

#[test]
fn a_member_who_was_only_cut_off_agrees_in_ten_seconds_too() {
    let (mut mesh, group) = group_of(3, 3);
    mesh.partition([0..2, 2..3]);
    rename_often(&mut mesh, group);
    mesh.heal();
    mesh.converge(group, 0..3);
    assert!(!has_ledger(&mesh, group));
}

#[test]
fn a_restored_member_enters_the_epoch_early_and_seals_only_once_its_ledger_has_come() {
    let (mut mesh, group) = group_of(3, 3);
    mesh.inflict(AWAY, NodeFault::Backup);
    mesh.inflict(AWAY, NodeFault::Restore);
    rename_often(&mut mesh, group);
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.send(AWAY, group, "back");
    mesh.converge(group, 0..3);
    mesh.wait_for(secs(90), |mesh| mesh.inbox(0, group) == ["back"]);
    assert!(has_ledger(&mesh, group));
}

/// Node 3 has node 4's join, and not its removal.
#[test]
fn a_returner_whose_ledger_never_comes_asks_about_someone_who_came_and_went_meanwhile() {
    let (mut mesh, group) = group_of(5, 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    mesh.add(0, group, 4);
    mesh.run_for(secs(20));
    mesh.partition([0..3, 3..5]);
    mesh.remove(0, group, 4);
    rename_often(&mut mesh, group);
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 0..3));
    mesh.partition([0..2, 2..5]);
    mesh.run_for(secs(120));
    mesh.send(AWAY, group, "secret");
    mesh.run_for(secs(60));
    assert!(!has(&mesh, 4, group, "secret"), "the removed member reads");
    assert_eq!(mesh.group(AWAY, group).unwrap().questions, [mesh.person(4)]);
}

/// Only the returner is of the organisation, so the members who vouch never hear that node 3 was stolen.
#[test]
fn a_returner_writes_nothing_in_advance_to_the_guest_of_a_key_that_it_knows_to_be_revoked() {
    let (mut mesh, group) = group_of(6, 3);
    mesh.enrol([AWAY, 3, 5], [5]);
    mesh.run_for(secs(60));
    mesh.revoke(5, 3, 1);
    mesh.run_for(secs(60));
    [AWAY, 5].into_iter().for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.add(0, group, 3);
    mesh.run_for(secs(20));
    mesh.add(3, group, 4);
    mesh.run_for(secs(20));
    mesh.remove(3, group, 3);
    rename_often(&mut mesh, group);
    assert_eq!(mesh.roster(0, group), [0, 1, AWAY, 4].into());

    mesh.inflict(AWAY, NodeFault::Start);
    mesh.send(AWAY, group, "back");
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, [0, AWAY]));
    mesh.run_for(secs(120));
    assert!(has_ledger(&mesh, group));
    assert!(!has(&mesh, 4, group, "back"), "the puppet reads");
}

#[test_case::test_matrix([0, 1], [0, 2])]
fn a_returner_writes_nothing_to_someone_from_the_moment_that_its_roster_lacks_them(
    remover: NodeIndex,
    delay_s: u64,
) {
    let (mut mesh, group) = after_a_change_of_members();
    mesh.wait_for(secs(10), |mesh| mesh.group(AWAY, group).unwrap().waiting.is_none());
    mesh.run_for(secs(delay_s));
    assert_eq!(mesh.roster(AWAY, group), NodeSet::from([0, 1, AWAY, 4]));
    mesh.remove(remover, group, 4);
    mesh.wait_for(secs(10), |mesh| mesh.roster(AWAY, group) == NodeSet::from([0, 1, AWAY]));
    assert!(!has_ledger(&mesh, group));
    mesh.send(AWAY, group, "secret");
    mesh.run_for(secs(60));
    assert!(has(&mesh, 1, group, "secret") && !has(&mesh, 4, group, "secret"));
}
