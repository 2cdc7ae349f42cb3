//! Guests whose inviter was removed by someone who had not seen them wait for one tap.

use test_case::{test_case, test_matrix};
use tidewater_core::{
    GroupId, PersonId, UpdateId,
    api::{Error, Refusal, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{member, ms, refusal, secs, settled, settled_on};

fn people(mesh: &Script, nodes: impl Into<NodeSet>) -> Vec<PersonId> {
    let mut people = Vec::from_iter(nodes.into().iter().map(|node| mesh.person(node)));
    people.sort();
    people
}

fn waiting(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<PersonId> {
    mesh.group(node, group).unwrap().waiting_list
}

/// Node 3 invites nodes 4 and 5, and node 5 invites node 6, while node 0 removes node 3.
fn overturned(is_for_cause: bool) -> (Script, GroupId) {
    overturn(settled(7, 4), is_for_cause)
}

fn overturn((mut mesh, group): (Script, GroupId), is_for_cause: bool) -> (Script, GroupId) {
    mesh.partition([0..2, 2..7]);
    let inviter = mesh.person(3);
    match is_for_cause {
        true => mesh.command(0, |node, now| node.remove_for_cause(now, group, inviter)),
        false => mesh.remove(0, group, 3),
    };
    (4..6).for_each(|guest| _ = mesh.add(3, group, guest));
    mesh.run_for(secs(5));
    mesh.add(5, group, 6);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.converge(group, 0..3);
    (mesh, group)
}

#[test]
fn one_members_tap_lets_in_all_who_wait_and_ends_the_question_for_everyone() {
    let (mut mesh, group) = overturned(false);
    let guests = people(&mesh, 4..7);
    (0..3).for_each(|node| assert_eq!(waiting(&mesh, node, group), guests));
    mesh.send(0, group, "talk goes on meanwhile");
    mesh.wait_for(secs(5), |mesh| mesh.inbox(2, group).len() == 1);

    let joins = mesh.command(1, |node, now| node.let_in(now, group, &guests));
    mesh.converge(group, [0, 1, 2, 4, 5, 6]);
    joins.into_iter().for_each(|id| assert_eq!(mesh.update(1, group, id), UpdateState::Applied));
    (0..3).for_each(|node| assert_eq!(waiting(&mesh, node, group), []));
    mesh.send(0, group, "welcome");
    mesh.wait_for(secs(5), |mesh| mesh.inbox(6, group) == ["welcome"]);

    let late = mesh.command(2, |node, now| node.let_in(now, group, &guests));
    assert_eq!(mesh.update(2, group, late[0]), UpdateState::Refused(Refusal::AlreadyDone));
}

#[test]
fn the_guests_of_someone_who_is_removed_for_cause_are_on_no_list() {
    let (mut mesh, group) = overturned(true);
    (0..3).for_each(|node| assert_eq!(waiting(&mesh, node, group), []));
    for nobody in [people(&mesh, [3]), people(&mesh, [4]), Vec::new()] {
        let error = refusal(&mut mesh, 1, |node, now| node.let_in(now, group, &nobody));
        assert_eq!(error, Error::NothingToConfirm);
    }
}

#[test]
fn a_later_removal_for_cause_takes_the_inviters_guests_off_the_list() {
    let (mut mesh, group) = overturned(false);
    let inviter = mesh.person(3);
    let removal = mesh.command(1, |node, now| node.remove_for_cause(now, group, inviter));
    mesh.run_for(secs(10));
    assert_eq!(mesh.update(1, group, removal), UpdateState::Applied);
    (0..3).for_each(|node| assert_eq!(waiting(&mesh, node, group), []));
}

/// Has node 0 make so many updates that all before them are folded away.
fn summarise(mesh: &mut Script, group: GroupId) {
    for count in 0..700 {
        mesh.command(0, |node, now| node.rename(now, group, &format!("name {count}")));
        mesh.run_for(ms(50));
    }
}

/// Whether all members' lists are this one, a while later.
#[track_caller]
fn assert_all_offer(mesh: &mut Script, group: GroupId, guests: &[NodeIndex]) {
    mesh.run_for(secs(10));
    let mut guests = Vec::from_iter(guests.iter().map(|&it| mesh.person(it)));
    guests.sort();
    (0..3).for_each(|node| assert_eq!(waiting(mesh, node, group), guests, "at {node}"));
}

/// The list as it is fresh, or as a restarted node has it after a summary.
fn aged((mut mesh, group): (Script, GroupId), is_old: bool) -> (Script, GroupId) {
    if is_old {
        summarise(&mut mesh, group);
        mesh.restart(2, NodeFault::Kill);
    }
    assert_all_offer(&mut mesh, group, &[4, 5, 6]);
    (mesh, group)
}

#[test_case(false; "fresh")]
#[test_case(true; "after a summary")]
fn a_report_that_the_removed_inviter_is_lost_empties_everyones_list(is_old: bool) {
    let (mut mesh, group) = aged(overturned(false), is_old);
    let lost = mesh.person(3);
    let report = mesh.command(1, |node, now| node.remove_if_member(now, group, lost));
    assert_all_offer(&mut mesh, group, &[]);
    assert_eq!(mesh.update(1, group, report.unwrap()), UpdateState::Applied);
    assert_eq!(mesh.command(2, |node, now| node.remove_if_member(now, group, lost)), None);
}

#[test_case(3, false, &[]; "the inviter")]
#[test_case(3, true, &[]; "the inviter after a summary")]
#[test_case(5, false, &[4]; "a guest")]
#[test_case(5, true, &[4]; "a guest after a summary")]
fn nobody_is_offered_who_came_through_a_revoked_device(
    lost: NodeIndex,
    is_old: bool,
    rest: &[NodeIndex],
) {
    let mut mesh = Script::start(7);
    mesh.enrol(0..7, [0]);
    let (mut mesh, group) = aged(overturn(settled_on(mesh, 4), false), is_old);
    mesh.revoke(0, lost, 0);
    assert_all_offer(&mut mesh, group, rest);
}

#[test_case(3, false, &[]; "the inviter")]
#[test_case(3, true, &[]; "the inviter after a summary")]
#[test_case(5, false, &[4]; "a guest")]
#[test_case(5, true, &[4]; "a guest after a summary")]
fn nobody_is_offered_who_came_through_someone_removed_for_cause_even_once_they_are_back(
    whom: NodeIndex,
    is_old: bool,
    rest: &[NodeIndex],
) {
    let (mut mesh, group) = aged(overturned(false), is_old);
    let person = mesh.person(whom);
    mesh.command(1, |node, now| node.remove_for_cause(now, group, person));
    assert_all_offer(&mut mesh, group, rest);
    mesh.add(1, group, whom);
    assert_all_offer(&mut mesh, group, rest);
    summarise(&mut mesh, group);
    assert_all_offer(&mut mesh, group, rest);
}

#[test]
fn a_removal_for_cause_undoes_a_tap_that_it_had_not_seen() {
    let (mut mesh, group) = overturned(false);
    let (inviter, guests) = (mesh.person(3), people(&mesh, 4..7));
    mesh.partition([0..1, 1..7]);
    mesh.command(0, |node, now| node.remove_for_cause(now, group, inviter));
    mesh.command(1, |node, now| node.let_in(now, group, &guests));
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(10), |mesh| mesh.group(0, group).unwrap().members.len() > 3);
    mesh.send(0, group, "not for the guests");
    mesh.run_for(secs(30));
    mesh.converge(group, 0..3);
    assert_all_offer(&mut mesh, group, &[]);
    assert_eq!(mesh.inbox(2, group), ["not for the guests"]);
    (4..7).for_each(|guest| assert_eq!(mesh.inbox(guest, group), [""; 0]));
}

/// Nodes 1 and 2 each let in a guest, while node 0 `removes` someone. None of the three sees the others.
/// Node 7 is a member who has invited nobody. Returns node 1's tap.
fn tapped_beside(
    (guest, is_old): (NodeIndex, bool),
    removes: impl FnOnce(&mut Script, GroupId),
) -> (Script, GroupId, UpdateId) {
    let (mut mesh, group) = overturn(settled(8, 4), false);
    mesh.add(0, group, 7);
    mesh.converge(group, [0, 1, 2, 7]);
    let (mut mesh, group) = aged((mesh, group), is_old);
    mesh.partition([0..1, 1..2, 2..8]);
    let guest = mesh.person(guest);
    let taps = [1, 2].map(|by| mesh.command(by, |node, now| node.let_in(now, group, &[guest]))[0]);
    removes(&mut mesh, group);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(30));
    (mesh, group, taps[0])
}

fn assert_the_tap_holds(is_old: bool, removes: impl FnOnce(&mut Script, GroupId)) {
    let (mesh, group, tap) = tapped_beside((4, is_old), removes);
    assert_eq!(mesh.update(1, group, tap), UpdateState::Applied);
    assert!(mesh.agree(group, [0, 1, 4]), "the tap is called applied, and its guest waits");
}

#[test]
fn the_word_on_a_tap_is_true_although_another_who_tapped_is_removed_meanwhile() {
    assert_the_tap_holds(false, |mesh, group| _ = mesh.remove(0, group, 2));
}

#[test_case(false; "fresh")]
#[test_case(true; "after a summary")]
fn the_word_on_a_tap_is_true_although_a_bystander_is_removed_for_cause_meanwhile(is_old: bool) {
    assert_the_tap_holds(is_old, |mesh, group| _ = mesh.remove_for_cause(0, group, 7));
}

#[test_matrix([4, 6], [false, true])]
fn a_tap_for_the_guest_of_someone_who_is_removed_for_cause_meanwhile_waits_for_its_user(
    guest: NodeIndex,
    is_old: bool,
) {
    let (mut mesh, group, tap) =
        tapped_beside((guest, is_old), |mesh, group| _ = mesh.remove_for_cause(0, group, 3));
    assert_eq!(mesh.roster(0, group), [0, 1, 2, 7].into());
    if is_old {
        summarise(&mut mesh, group);
    }
    mesh.restart(1, NodeFault::Kill);
    mesh.run_for(secs(10));
    let (view, person) = (mesh.group(1, group).unwrap(), mesh.person(guest));
    assert_eq!(mesh.update(1, group, tap), UpdateState::Pending);
    assert_eq!((view.waiting_list, view.waiting_singly), (vec![], vec![person]));

    mesh.command(1, |node, now| node.let_in(now, group, &[person]));
    mesh.converge(group, [0, 1, 2, guest, 7]);
    assert_eq!(mesh.update(1, group, tap), UpdateState::Applied);
    assert_eq!(mesh.group(2, group).unwrap().waiting_singly, []);
}

#[test]
fn one_members_no_to_such_a_guest_ends_the_question_for_another_who_had_let_them_in() {
    let (mut mesh, group, tap) =
        tapped_beside((4, false), |mesh, group| _ = mesh.remove_for_cause(0, group, 3));
    mesh.remove(2, group, 4);
    mesh.run_for(secs(10));
    assert!(member(&mesh, 1, group, 4).is_removed);
    assert_eq!(mesh.group(1, group).unwrap().waiting_singly, []);
    assert_eq!(mesh.update(1, group, tap), UpdateState::Applied);
}

#[test]
fn whoever_is_left_out_or_reported_lost_leaves_everyones_list_and_a_stale_tap_lets_nobody_in() {
    let (mut mesh, group) = overturned(false);
    let (shown, lost) = (waiting(&mesh, 2, group), mesh.person(6));
    mesh.remove(0, group, 4);
    assert!(mesh.command(1, |node, now| node.remove_if_member(now, group, lost)).is_some());
    mesh.run_for(secs(10));
    assert_eq!(waiting(&mesh, 2, group), [mesh.person(5)]);
    let error = refusal(&mut mesh, 2, |node, now| node.let_in(now, group, &shown));
    assert_eq!(error, Error::NothingToConfirm);
    mesh.converge(group, 0..3);
}

#[test]
fn the_list_outlasts_summaries_and_a_restart_and_only_admins_are_asked() {
    let (mut mesh, group) = overturned(false);
    let (guests, admin) = (people(&mesh, 4..7), mesh.person(0));
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    summarise(&mut mesh, group);
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(10));
    assert_eq!([0, 1].map(|node| waiting(&mesh, node, group)), [guests.clone(), Vec::new()]);
    mesh.command(0, |node, now| node.let_in(now, group, &guests));
    mesh.converge(group, [0, 1, 2, 4, 5, 6]);
}

/// Node 3 invites node 4 again, while node 0 removes node 3. Node 4 had been removed `by` one of them.
fn waits_after_a_removal_by(by: NodeIndex) -> bool {
    let (mut mesh, group) = settled(5, 5);
    mesh.remove(by, group, 4);
    if by == 0 {
        mesh.run_for(secs(5));
    }
    mesh.partition([0..2, 2..5]);
    mesh.remove(0, group, 3);
    mesh.run_for(secs(5));
    mesh.add(3, group, 4);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.converge(group, 0..3);
    waiting(&mesh, 1, group) == [mesh.person(4)]
}

#[test]
fn a_tap_undoes_no_removal_but_one_whose_author_was_being_removed() {
    assert_eq!([0, 3].map(waits_after_a_removal_by), [false, true]);
}

#[test]
fn someone_whose_invitation_had_not_seen_their_removal_is_shown_as_removed_and_is_on_no_list() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    [0, 2].into_iter().for_each(|by| _ = mesh.remove(by, group, 3));
    mesh.add(2, group, 3);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.converge(group, 0..3);
    assert!(member(&mesh, 1, group, 3).is_removed);
    assert_eq!(waiting(&mesh, 1, group), []);
}

/// Node 0 starts alone, so its removal waits to be signed, and has to keep its cause over a restart.
#[test]
fn a_removal_that_waits_to_be_signed_keeps_its_cause() {
    let (mut mesh, group) = settled(5, 4);
    mesh.partition([0..1, 1..5]);
    mesh.restart(0, NodeFault::Kill);
    let thief = mesh.person(3);
    mesh.command(0, |node, now| node.remove_for_cause(now, group, thief));
    mesh.run_for(ms(100));
    mesh.restart(0, NodeFault::Kill);
    mesh.add(3, group, 4);
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.converge(group, 0..3);
    assert_eq!(waiting(&mesh, 1, group), []);
}

/// Nodes 4 and 5 are the guests of nodes 2 and 3, who are removed meanwhile. They hear of that, and are cut off before
/// they are held. Node 4 lets the other in, and then the members' hold comes.
#[test]
#[should_panic(expected = "its words disagree")]
fn known_issue_a_guest_who_taps_just_before_its_own_join_falls_does_not_seat_itself() {
    let (mut mesh, group) = settled(6, 4);
    mesh.partition([0..2, 2..6]);
    (2..4).for_each(|it| _ = (mesh.remove(0, group, it), mesh.add(it, group, it + 2)));
    mesh.run_for(secs(10));
    (2..4).for_each(|it| mesh.inflict(it, NodeFault::Destroy));
    mesh.heal();
    let is_asked = (0..60_000).any(|_| {
        mesh.run_for(ms(1));
        mesh.group(4, group).unwrap().doubted.contains(&mesh.person(5))
    });
    assert!(is_asked);
    mesh.partition([0..2, 2..6]);
    let guest = people(&mesh, [5]);
    mesh.command(4, |node, now| node.let_in(now, group, &guest));
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(30));
    let standings = [4, 5].map(|it| mesh.standing(it, group));
    assert_eq!(standings, [Some(tidewater_core::api::Standing::Out); 2], "its words disagree");
}

#[test_matrix(1..=4)]
fn a_tap_for_its_inviter_does_not_have_a_join_called_applied_whose_guest_is_out(seed: u64) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 6, crate::reference_link()), 6);
    mesh.partition([0..3, 3..6]);
    for whom in [5, 4] {
        [3, 0].into_iter().for_each(|by| _ = mesh.remove(by, group, whom));
        mesh.run_for(secs(5));
    }
    mesh.add(3, group, 4);
    mesh.run_for(secs(5));
    let join = mesh.add(4, group, 5);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(60));
    let inviter = people(&mesh, [4]);
    mesh.command(3, |node, now| node.let_in(now, group, &inviter));
    mesh.run_for(secs(60));
    assert!(mesh.agree(group, 0..5) && !mesh.roster(0, group).contains(5));
    assert_ne!(mesh.update(4, group, join), UpdateState::Applied);
}
