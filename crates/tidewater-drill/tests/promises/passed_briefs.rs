//! A copy of the brief counts as its original would, and someone who is out can still pass one on.

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Extension, Marker, Symbol},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    admins::choose,
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, brief, join, pin},
    mail::cross,
    ms,
    present::somewhere,
    quick_link, secs, settled_on, sos,
};

/// With a question mark for each pin that is unconfirmed.
fn shown(mesh: &Script, at: NodeIndex, group: GroupId) -> Vec<String> {
    let pins = mesh.node(at).unwrap().0.brief(group).unwrap().pins;
    pins.into_iter().map(|it| it.text + if it.is_unconfirmed { "?" } else { "" }).collect()
}

fn split(mesh: &mut Script, sides: [&[NodeIndex]; 2]) {
    mesh.partition(sides.map(|it| NodeSet::from_iter(it.iter().copied())));
}

/// Nodes 0 and 1 have the brief. Node 2, who lacks it, adds node 3, who removes all three before they have heard of that.
fn change_shift_in_haste(mesh: &mut Script, group: GroupId) {
    mesh.partition([0..2, 2..5]);
    pin(mesh, 0, group, "school");
    join(mesh, 2, group, 3);
    (0..3).for_each(|it| _ = mesh.remove(3, group, it));
    mesh.inflict(0, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(60));
}

#[test]
fn a_new_shift_gets_the_brief_from_someone_whom_it_has_removed_and_passes_it_on() {
    let (mut mesh, group) = accepted(5, 3);
    change_shift_in_haste(&mut mesh, group);
    assert_eq!(shown(&mesh, 3, group), ["school?"], "the new shift has no brief");
    (1..3).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.restart(3, NodeFault::PowerLoss);
    join(&mut mesh, 3, group, 4);
    assert_eq!(shown(&mesh, 4, group), ["school?"]);
    pin(&mut mesh, 4, group, "mill");
    (3..5).for_each(|at| assert_eq!(shown(&mesh, at, group), ["mill"]));
}

#[test]
fn a_hasty_shift_is_shown_an_open_sos() {
    let (mut mesh, group) = accepted(5, 3);
    mesh.partition([0..2, 2..5]);
    crate::sos::raise(&mut mesh, 0, &[group]);
    change_shift_in_haste(&mut mesh, group);
    assert_eq!(crate::sos::open(&mesh, 3, group).len(), 1, "the new shift has no SOS");
}

/// Node 0 calls, and node 2 removes both who have that as soon as it is shown the group. An inviter's copy is then marked.
fn leave_a_call_in_haste(is_inviters: bool) -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = accepted(5, 2);
    (!is_inviters).then(|| mesh.partition([0..1, 1..5]));
    let here = Some(sos::place(1, 10));
    let id = mesh.command(0, |node, now| node.raise_sos(now, &[group], here));
    mesh.run_for(secs(5));
    // Until it has heard the caller again, it passes nothing on.
    is_inviters.then(|| mesh.inflict(0, NodeFault::Kill));
    is_inviters.then(|| mesh.restart(1, NodeFault::Kill));
    mesh.add(1, group, 2);
    mesh.wait_for(secs(60), |mesh| mesh.roster(2, group).contains(2));
    mesh.partition([0..2, 2..5]);
    mesh.command(2, |node, now| node.accept(now, group));
    (0..2).for_each(|it| _ = mesh.remove(2, group, it));
    is_inviters.then(|| mesh.inflict(0, NodeFault::Start));
    (!is_inviters).then(|| mesh.inflict(1, NodeFault::Kill));
    mesh.run_for(secs(60));
    assert_eq!(sos::open(&mesh, 2, group), []);
    mesh.heal();
    mesh.run_for(secs(120));
    (mesh, group, id)
}

#[test_case(false; "said by someone who is out")]
#[test_case(true; "in a marked copy")]
fn a_former_members_sos_is_unconfirmed_until_a_member_responds_and_can_be_closed(is_marked: bool) {
    let (mut mesh, group, id) = leave_a_call_in_haste(is_marked);
    let shown = |mesh: &Script, at| {
        let all = sos::open(mesh, at, group).into_iter();
        Vec::from_iter(all.map(|it| (it.located.map(|it| it.location), it.is_unconfirmed)))
    };
    let here = Some(sos::place(1, 10));
    assert_eq!(shown(&mesh, 2), [(here, true)], "the new shift has no SOS");
    (0..2).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.restart(2, NodeFault::PowerLoss);
    join(&mut mesh, 2, group, 3);
    assert_eq!(shown(&mesh, 3), [(here, true)]);
    mesh.command(3, |node, now| node.respond_to_sos(now, id));
    join(&mut mesh, 2, group, 4);
    (2..5).for_each(|at| assert_eq!(shown(&mesh, at), [(here, false)]));
    mesh.command(4, |node, now| node.close_sos(now, id));
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(120));
    (2..5).for_each(|at| assert_eq!(shown(&mesh, at), []));
}

#[test_case(false; "said by someone who is out")]
#[test_case(true; "in a marked copy")]
fn a_former_members_sos_falls_once_they_are_distrusted(is_marked: bool) {
    let (mut mesh, group, _) = leave_a_call_in_haste(is_marked);
    assert_eq!(sos::open(&mesh, 2, group).len(), 1, "the new shift has no SOS");
    (0..2).for_each(|it| _ = mesh.remove_for_cause(2, group, it));
    mesh.run_for(secs(60));
    assert_eq!(sos::open(&mesh, 2, group), []);
}

#[test]
fn a_former_members_brief_falls_once_they_are_distrusted() {
    let (mut mesh, group) = accepted(5, 3);
    change_shift_in_haste(&mut mesh, group);
    assert_eq!(brief(&mesh, 3, group), ["school"]);
    mesh.remove_for_cause(3, group, 1);
    mesh.run_for(secs(60));
    assert_eq!(brief(&mesh, 3, group), [""; 0]);
}

#[test]
fn a_former_members_brief_outlasts_a_theft_in_their_next_seat() {
    let (mut mesh, group) = accepted(5, 3);
    change_shift_in_haste(&mut mesh, group);
    mesh.inflict(2, NodeFault::Kill);
    join(&mut mesh, 3, group, 1);
    assert_eq!(brief(&mesh, 3, group), ["school"]);
    mesh.remove_for_cause(3, group, 1);
    mesh.run_for(secs(60));
    assert_eq!(brief(&mesh, 3, group), ["school"], "the brief has fallen");
}

/// The thief of someone who is back gives a brief to a member for whom they are still out.
#[test]
fn a_thiefs_brief_falls_although_it_was_taken_for_word_from_an_earlier_seat() {
    let (mut mesh, group) = accepted(5, 3);
    mesh.partition([0..2, 2..5]);
    pin(&mut mesh, 0, group, "a trap");
    (3..5).for_each(|it| join(&mut mesh, 2, group, it));
    (0..3).for_each(|it| _ = mesh.remove(3, group, it));
    mesh.run_for(secs(10));
    [0, 2].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    split(&mut mesh, [&[3], &[0, 1, 2, 4]]);
    mesh.add(3, group, 1);
    mesh.remove_for_cause(3, group, 1);
    mesh.restart(1, NodeFault::Kill);
    mesh.wait_for(secs(300), |mesh| brief(mesh, 4, group) == ["a trap"]);
    mesh.heal();
    mesh.run_for(secs(120));
    (3..5).for_each(|at| assert_eq!(brief(&mesh, at, group), [""; 0]));
}

#[test]
fn a_former_members_brief_expires_with_its_original() {
    let (mut mesh, group) = accepted(5, 3);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    change_shift_in_haste(&mut mesh, group);
    assert_eq!(brief(&mesh, 3, group), ["school"]);
    mesh.run_for(secs(GONE_S));
    assert_eq!(brief(&mesh, 3, group), [""; 0]);
}

#[test]
fn a_former_members_brief_is_confirmed_where_the_ledger_names_it() {
    let (mut mesh, group) = accepted(4, 2);
    choose(&mut mesh, 0, group, &[0, 1]);
    pin(&mut mesh, 0, group, "school");
    choose(&mut mesh, 0, group, &[]);
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..4]);
    // It passes nothing on while it listens.
    mesh.restart(1, NodeFault::Kill);
    mesh.add(1, group, 2);
    mesh.wait_for(secs(60), |mesh| mesh.group(2, group).is_some());
    mesh.inflict(1, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!(brief(&mesh, 2, group), [""; 0], "the story needs an inviter who passes nothing on");
    mesh.command(2, |node, now| node.accept(now, group));
    (0..2).for_each(|it| _ = mesh.remove(2, group, it));
    mesh.run_for(secs(60));
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(shown(&mesh, 2, group), ["school"]);
}

#[test]
fn someone_who_has_left_gives_an_old_brief_to_no_later_joiner() {
    let (mut mesh, group) = accepted(4, 3);
    pin(&mut mesh, 0, group, "school");
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    // The only other holders go for good, as the joiner comes.
    mesh.restart(0, NodeFault::Kill);
    mesh.inflict(2, NodeFault::Kill);
    split(&mut mesh, [&[0, 3], &[1, 2]]);
    mesh.add(0, group, 3);
    mesh.wait_for(secs(60), |mesh| mesh.group(3, group).is_some());
    mesh.inflict(0, NodeFault::Kill);
    mesh.heal();
    mesh.command(3, |node, now| node.accept(now, group));
    mesh.restart(1, NodeFault::Kill);
    mesh.run_for(secs(300));
    assert!(mesh.group(1, group).unwrap().members.iter().any(|it| it.id == mesh.person(3)));
    assert_eq!(brief(&mesh, 3, group), [""; 0]);
}

/// Node 1 hears of a removal whose author is off, and so can't be asked when it signed.
#[test]
fn someone_who_adds_a_relief_and_leaves_while_a_removal_is_being_dated_passes_the_brief_on() {
    let (mut mesh, group) = accepted(5, 4);
    split(&mut mesh, [&[0, 2], &[1, 3, 4]]);
    pin(&mut mesh, 1, group, "school");
    mesh.remove_for_cause(0, group, 3);
    mesh.run_for(secs(5));
    let trap: (Content, _) =
        (somewhere("a trap"), [Extension::Marker(Marker { symbol: Symbol::Hazard })]);
    mesh.command(3, |node, now| node.send_with(now, group, trap.0, &trap.1, None));
    mesh.run_for(secs(2));
    [0, 3].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| !mesh.roster(1, group).contains(3));
    mesh.inflict(2, NodeFault::Kill);
    mesh.add(1, group, 4);
    mesh.run_for(secs(1));
    mesh.remove(1, group, 1);
    mesh.run_for(ms(500));
    mesh.inflict(1, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!(brief(&mesh, 4, group), ["school"]);
}

#[test_case(false; "where anyone pins")]
#[test_case(true; "where admins do")]
fn a_thiefs_brief_falls_everywhere_though_a_member_has_copied_it(has_admins: bool) {
    let (mut mesh, group) = accepted(6, 4);
    has_admins.then(|| choose(&mut mesh, 0, group, &[0, 2, 3]));
    pin(&mut mesh, 0, group, "school");
    mesh.partition([0..2, 2..6]);
    mesh.remove_for_cause(0, group, 3);
    mesh.run_for(secs(5));
    pin(&mut mesh, 3, group, "a trap");
    join(&mut mesh, 2, group, 4);
    // This one has a copy of a copy.
    mesh.inflict(2, NodeFault::Kill);
    mesh.inflict(3, NodeFault::Kill);
    (!has_admins).then(|| join(&mut mesh, 4, group, 5));
    assert_eq!(brief(&mesh, 4, group), ["a trap"]);
    mesh.inflict(2, NodeFault::Start);
    mesh.heal();
    mesh.run_for(secs(120));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(120));
    for at in mesh.roster(0, group).iter() {
        assert_eq!(shown(&mesh, at, group), ["school"], "the thief's brief holds at {at}");
    }
}

#[test]
fn a_copied_brief_outlasts_a_later_report_of_its_author_by_someone_who_never_had_the_original() {
    let (mut mesh, group) = accepted(4, 2);
    pin(&mut mesh, 0, group, "school");
    mesh.inflict(0, NodeFault::Kill);
    join(&mut mesh, 1, group, 2);
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.remove_for_cause(2, group, 0);
    join(&mut mesh, 2, group, 3);
    (2..4).for_each(|at| assert_eq!(shown(&mesh, at, group), ["school"]));
}

#[test]
fn the_brief_is_the_last_of_more_pins_than_are_followed_and_the_first_stays_replaced() {
    let (mut mesh, group) = accepted(3, 2);
    (0..520).for_each(|it| _ = pin(&mut mesh, 0, group, &format!("site {it}")));
    join(&mut mesh, 1, group, 2);
    (0..3).for_each(|at| assert_eq!(shown(&mesh, at, group), ["site 519"]));
    assert_eq!(crate::handovers::quotable(&mesh, 1, group).quotes.len(), 1);
}

/// The relief acts as soon as it is shown the group, and the old shift is off so many milliseconds later.
#[test_case::test_matrix([1, 2, 3, 4], [100, 600], [false, true])]
fn a_new_shift_has_the_brief_although_the_old_one_switches_off_at_once(
    seed: u64,
    off_ms: u64,
    has_admins: bool,
) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 4, quick_link()), 2);
    (0..2).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    has_admins.then(|| choose(&mut mesh, 0, group, &[0]));
    pin(&mut mesh, 0, group, "bridge closed");
    mesh.add(0, group, 2);
    has_admins.then(|| choose(&mut mesh, 0, group, &[0, 2]));
    mesh.add(0, group, 3);
    while !mesh.roster(2, group).contains(3) {
        mesh.run_for(ms(1));
    }
    mesh.command(2, |node, now| node.accept(now, group));
    [1, 0].into_iter().for_each(|it| _ = mesh.remove(2, group, it));
    mesh.run_for(ms(off_ms));
    (0..2).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.run_for(secs(60));
    assert_eq!(brief(&mesh, 2, group), ["bridge closed"], "the new shift has no brief");
}

/// The inviter lacks the brief, and no stick crosses between the join and the removals.
#[test]
#[should_panic(expected = "the new shift has no brief")]
fn known_issue_a_new_shift_gets_the_brief_by_mail_from_someone_whom_it_has_removed() {
    let (mut mesh, group) = accepted(4, 3);
    mesh.partition([0..2, 2..4]);
    cross(&mut mesh, 1, 2);
    pin(&mut mesh, 0, group, "school");
    join(&mut mesh, 2, group, 3);
    (0..3).for_each(|it| _ = mesh.remove(3, group, it));
    mesh.run_for(secs(60));
    for (from, to) in [(2, 1), (3, 1), (1, 2), (1, 3)].repeat(3) {
        cross(&mut mesh, from, to);
    }
    assert_eq!(brief(&mesh, 3, group), ["school"], "the new shift has no brief");
}

#[test]
#[should_panic(expected = "the new shift has no brief")]
fn known_issue_a_new_shift_keeps_what_came_with_its_join_across_a_restart() {
    let (mut mesh, group) = accepted(3, 2);
    pin(&mut mesh, 0, group, "bridge closed");
    mesh.add(0, group, 2);
    while !mesh.roster(2, group).contains(2) {
        mesh.run_for(ms(1));
    }
    (0..2).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.command(2, |node, now| node.accept(now, group));
    mesh.run_for(secs(30));
    mesh.restart(2, NodeFault::Kill);
    (0..2).for_each(|it| _ = mesh.remove(2, group, it));
    mesh.run_for(secs(120));
    assert_eq!(brief(&mesh, 2, group), ["bridge closed"], "the new shift has no brief");
}

#[test]
#[should_panic(expected = "a closed call is open")]
fn known_issue_a_call_that_is_closed_during_a_join_stays_closed() {
    for leave_ms in (0..=1000).step_by(100) {
        let (mut mesh, group) = accepted(3, 2);
        let id = mesh.command(1, |node, now| node.raise_sos(now, &[group], None));
        mesh.run_for(secs(5));
        mesh.add(0, group, 2);
        mesh.command(1, |node, now| node.close_sos(now, id));
        while !mesh.roster(2, group).contains(2) || !sos::open(&mesh, 0, group).is_empty() {
            mesh.run_for(ms(1));
        }
        mesh.command(2, |node, now| node.accept(now, group));
        mesh.run_for(ms(leave_ms));
        mesh.inflict(1, NodeFault::Kill);
        mesh.remove(0, group, 0);
        mesh.run_for(secs(120));
        assert_eq!(sos::open(&mesh, 2, group), [], "a closed call is open");
    }
}
