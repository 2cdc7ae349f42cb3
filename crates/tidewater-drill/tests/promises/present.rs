//! A new seat gets the group's present, and keeps nothing of an old seat's as current.

use test_case::test_case;
use tidewater_core::{
    GroupId, MessageId,
    api::{
        Addressees, Content, Error, Extension, FateState, Happening, Marker, Outdated, Position,
        Standing, Symbol, Unmark, Version,
    },
    codec,
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, brief, join, messages, pin, read, revise, say, share},
    marks::marked,
    refusal, replacements, secs, settled_on,
};

pub const HAZARD: Extension = Extension::Marker(Marker { symbol: Symbol::Hazard });

pub fn somewhere(text: &str) -> Content {
    let position = Some(Position { lat_e7: 1, lon_e7: 2 });
    Content { text: text.into(), position, ..Content::default() }
}

pub fn to_everyone(text: &str) -> Content {
    Content { text: text.into(), acknowledge: Some(Addressees::Everyone), ..Content::default() }
}

fn send(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    it: Content,
    with: &[Extension],
) -> MessageId {
    let id = mesh.command(by, |node, now| node.send_with(now, group, it, with, None));
    mesh.run_for(secs(2));
    id
}

pub fn markers(mesh: &Script, at: NodeIndex, group: GroupId) -> Vec<String> {
    let (node, now) = mesh.node(at).unwrap();
    node.map(now, group)
        .unwrap()
        .markers
        .into_iter()
        .map(|it| it.text + if it.is_unconfirmed { "?" } else { "" })
        .collect()
}

fn fate(
    mesh: &Script,
    at: NodeIndex,
    group: GroupId,
    (by, id): (NodeIndex, MessageId),
) -> Option<FateState> {
    let version = Version { group, sender: mesh.person(by), original: id, id };
    mesh.node(at).unwrap().0.fate(version).map(|it| it.state)
}

fn leave(mesh: &mut Script, node: NodeIndex, group: GroupId) {
    mesh.remove(node, group, node);
    mesh.run_for(secs(10));
}

/// What node 0 has sent before someone goes out.
struct Shift {
    markers: [MessageId; 4],
    orders: [MessageId; 2],
    text: MessageId,
}

impl Shift {
    fn begin(mesh: &mut Script, group: GroupId) -> Shift {
        let places = ["crossing", "old fuel", "aid post", "wire"];
        Shift {
            markers: places.map(|it| send(mesh, 0, group, somewhere(it), &[HAZARD])),
            orders: ["cross", "drink"].map(|it| send(mesh, 0, group, to_everyone(it), &[])),
            text: say(mesh, 0, group, "gate 4", &[]),
        }
    }

    fn change(&self, mesh: &mut Script, group: GroupId) {
        let [moved] = revise(self.markers[1], false);
        say(mesh, 0, group, "secret", &revise(self.markers[0], true));
        send(mesh, 0, group, somewhere("secret fuel"), &[HAZARD, moved]);
        say(mesh, 1, group, "secret", &[Extension::Unmark(Unmark { of: self.markers[2] })]);
        say(mesh, 0, group, "secret", &revise(self.orders[0], true));
        say(mesh, 0, group, "secret", &revise(self.text, false));
    }

    fn assert_known(&self, mesh: &mut Script, at: NodeIndex, group: GroupId) {
        let [cancelled, standing] = self.orders;
        assert_eq!(markers(mesh, at, group), ["wire"]);
        assert_eq!(
            [cancelled, standing, self.text].map(|it| fate(mesh, at, group, (0, it))),
            [Some(FateState::Withdrawn), None, Some(FateState::Corrected)]
        );
        let refused = refusal(mesh, at, |node, now| node.acknowledge(now, group, cancelled));
        assert_eq!(refused, Error::Superseded);
        assert!(!format!("{:?}", messages(mesh, at, group)).contains("secret"));
    }
}

#[test]
fn a_returner_learns_what_has_ended_and_reads_none_of_it_until_it_is_handed_over() {
    let (mut mesh, group) = accepted(3, 3);
    let shift = Shift::begin(&mut mesh, group);
    leave(&mut mesh, 2, group);
    shift.change(&mut mesh, group);
    join(&mut mesh, 0, group, 2);
    shift.assert_known(&mut mesh, 2, group);
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(60));
    shift.assert_known(&mut mesh, 2, group);
    assert_eq!(messages(&mesh, 2, group).iter().filter(|it| it.is_silent()).count(), 1);

    let handover = share(&mut mesh, 0, group, 2);
    read(&mut mesh, 2, group, handover);
    assert_eq!(markers(&mesh, 2, group), ["wire", "secret fuel"]);
    say(&mut mesh, 1, group, "", &[Extension::Unmark(Unmark { of: shift.markers[1] })]);
    assert_eq!(markers(&mesh, 2, group), ["wire"]);
}

#[test]
fn a_replacement_learns_what_has_ended_since_the_report() {
    let mut mesh = Script::start(5);
    mesh.enrol([0, 1, 2, 4], [4]);
    let (mut mesh, group) = settled_on(mesh, 3);
    (0..3).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    let shift = Shift::begin(&mut mesh, group);
    replacements::replace(&mut mesh, 2, 3);
    shift.change(&mut mesh, group);
    replacements::confirm(&mut mesh, 1, group, 3);
    mesh.run_for(secs(60));
    shift.assert_known(&mut mesh, 3, group);
}

#[test]
fn a_returner_tells_the_next_what_it_was_told_itself() {
    let (mut mesh, group) = accepted(4, 4);
    let shift = Shift::begin(&mut mesh, group);
    [2, 3].into_iter().for_each(|it| leave(&mut mesh, it, group));
    shift.change(&mut mesh, group);
    join(&mut mesh, 0, group, 2);
    [0, 1].into_iter().for_each(|it| leave(&mut mesh, it, group));
    join(&mut mesh, 2, group, 3);
    shift.assert_known(&mut mesh, 3, group);
}

#[test]
fn what_no_member_in_reach_can_know_is_unknown_until_one_is_who_can() {
    let (mut mesh, group) = accepted(4, 3);
    pin(&mut mesh, 0, group, "school");
    let shift = Shift::begin(&mut mesh, group);
    leave(&mut mesh, 2, group);
    shift.change(&mut mesh, group);
    join(&mut mesh, 0, group, 3);
    mesh.partition([0..2, 2..4]);
    mesh.add(3, group, 2);
    mesh.wait_for(secs(30), |mesh| mesh.agree(group, 2..4));
    let is_unconfirmed =
        |mesh: &Script| mesh.node(2).unwrap().0.brief(group).unwrap().pins[0].is_unconfirmed;
    mesh.run_for(secs(60));
    assert!(!is_unconfirmed(&mesh));
    assert_eq!(markers(&mesh, 2, group), ["crossing?", "old fuel?", "aid post?", "wire?"]);
    assert_eq!(
        shift.orders.map(|it| fate(&mesh, 2, group, (0, it))),
        [Some(FateState::Unknown); 2]
    );
    mesh.heal();
    mesh.run_for(secs(60));
    shift.assert_known(&mut mesh, 2, group);
}

#[test_case(2)]
#[test_case(3)]
fn a_returner_whom_a_newcomer_has_vouched_for_is_told_the_rest_by_an_older_member(returns: u32) {
    let (mut mesh, group) = accepted(4, 3);
    let shift = Shift::begin(&mut mesh, group);
    leave(&mut mesh, 2, group);
    shift.change(&mut mesh, group);
    join(&mut mesh, 0, group, 3);
    send(&mut mesh, 3, group, to_everyone("hold the road"), &[]);
    mesh.partition([0..2, 2..4]);
    for count in 1..=returns {
        mesh.add(3, group, 2);
        mesh.wait_for(secs(30), |mesh| mesh.agree(group, 2..4));
        mesh.run_for(secs(20));
        if count < returns {
            leave(&mut mesh, 2, group);
        }
    }
    mesh.heal();
    mesh.run_for(secs(60));
    shift.assert_known(&mut mesh, 2, group);
    let count = messages(&mesh, 0, group).len();
    mesh.commit(0, group, 3);
    mesh.run_for(secs(120));
    assert_eq!(messages(&mesh, 0, group).len(), count, "word is given without end");
}

#[test_case(true; "while out")]
#[test_case(false; "in another camp")]
fn a_brief_that_was_changed_twenty_times_does_not_come_back(was_out: bool) {
    let (mut mesh, group) = accepted(4, if was_out { 3 } else { 2 });
    pin(&mut mesh, 0, group, "school");
    if was_out {
        leave(&mut mesh, 2, group);
    } else {
        mesh.partition([0..1, 1..4]);
    }
    (0..20).for_each(|it| _ = pin(&mut mesh, 0, group, &format!("site {it}")));
    join(&mut mesh, 1, group, 2);
    mesh.heal();
    mesh.run_for(secs(60));
    join(&mut mesh, 1, group, 3);
    (0..4).for_each(|it| assert_eq!(brief(&mesh, it, group), ["site 19"], "at {it}"));
}

#[test]
fn a_returner_who_had_deleted_the_group_gets_the_brief() {
    let (mut mesh, group) = accepted(4, 4);
    pin(&mut mesh, 0, group, "school");
    leave(&mut mesh, 3, group);
    mesh.command(3, |node, now| node.delete(now, group));
    mesh.run_for(secs(120));
    join(&mut mesh, 0, group, 3);
    assert_eq!(brief(&mesh, 3, group), ["school"]);
}

#[test]
fn a_brief_that_expires_goes_from_joiner_to_joiner_and_ends_with_its_original() {
    let (mut mesh, group) = accepted(4, 2);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    pin(&mut mesh, 0, group, "school");
    mesh.run_for(secs(KEEP_S / 2));
    join(&mut mesh, 0, group, 2);
    [0, 1].into_iter().for_each(|it| leave(&mut mesh, it, group));
    join(&mut mesh, 2, group, 3);
    assert_eq!(brief(&mesh, 3, group), ["school"]);
    mesh.run_for(secs(GONE_S - KEEP_S / 2));
    assert!((0..4).all(|it| brief(&mesh, it, group).is_empty()));
}

#[test]
fn a_new_brief_replaces_one_that_has_expired_everywhere_but_at_a_joiner_who_was_off() {
    let (mut mesh, group) = accepted(3, 2);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    pin(&mut mesh, 0, group, "school");
    mesh.run_for(secs(KEEP_S / 2));
    join(&mut mesh, 0, group, 2);
    mesh.inflict(2, NodeFault::Kill);
    mesh.run_for(secs(GONE_S - KEEP_S / 2));
    assert!(brief(&mesh, 0, group).is_empty());
    pin(&mut mesh, 0, group, "mill");
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(30));
    assert_eq!(brief(&mesh, 2, group), ["mill"]);
}

#[test]
fn the_only_member_leaves_the_brief_to_a_relief_who_is_off() {
    let (mut mesh, group) = accepted(2, 1);
    pin(&mut mesh, 0, group, "channel 4");
    mesh.partition([0..1, 1..2]);
    mesh.add(0, group, 1);
    mesh.send(0, group, "all yours");
    leave(&mut mesh, 0, group);
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(brief(&mesh, 1, group), ["channel 4"]);
    assert_eq!(marked(&mesh, 1, group), [""; 0]);
}

#[test]
fn what_a_member_changed_on_one_side_counts_on_the_other_which_has_removed_it() {
    change_all_in_a_split(false);
}

#[test]
fn what_a_member_changed_after_a_restart_counts_on_the_side_that_has_removed_it() {
    change_all_in_a_split(true);
}

fn change_all_in_a_split(is_restarted: bool) {
    let (mut mesh, group) = accepted(5, 5);
    pin(&mut mesh, 4, group, "school");
    let order = send(&mut mesh, 4, group, to_everyone("cross"), &[]);
    mesh.partition([0..2, 2..5]);
    if is_restarted {
        mesh.restart(4, NodeFault::Kill);
        mesh.run_for(secs(30));
    }
    pin(&mut mesh, 4, group, "church");
    say(&mut mesh, 4, group, "do not", &revise(order, true));
    send(&mut mesh, 4, group, somewhere("wire"), &[HAZARD]);
    mesh.remove(0, group, 4);
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.run_for(secs(60));
    for at in 0..4 {
        assert_eq!(
            [brief(&mesh, at, group), markers(&mesh, at, group)],
            [["church"], ["wire"]],
            "the sides differ"
        );
        assert_eq!(fate(&mesh, at, group, (4, order)), Some(FateState::Withdrawn));
    }
}

#[test]
fn a_marker_that_was_taken_off_is_not_corrected() {
    let (mut mesh, group) = accepted(3, 3);
    let of = send(&mut mesh, 0, group, somewhere("wire"), &[HAZARD]);
    say(&mut mesh, 1, group, "", &[Extension::Unmark(Unmark { of })]);
    let [moved] = revise(of, false);
    let refused = refusal(&mut mesh, 0, |node, now| {
        node.send_with(now, group, somewhere("still live"), &[HAZARD, moved], None)
    });
    assert!(refused.to_string().contains("stays off"));
}

#[test]
fn a_members_word_cancels_no_order_of_anothers_for_those_who_have_stayed() {
    let (mut mesh, group) = accepted(3, 3);
    let order = send(&mut mesh, 0, group, to_everyone("cross"), &[]);
    let marks = vec![MessageId(codec::hash("outdated", &(mesh.person(0), order)))];
    say(&mut mesh, 1, group, "", &[Extension::Outdated(Outdated { marks, ..Outdated::default() })]);
    assert_eq!(
        [0, 2].map(|at| fate(&mesh, at, group, (0, order))),
        [None, Some(FateState::Unknown)]
    );
    mesh.command(2, |node, now| node.acknowledge(now, group, order));
}

#[test]
fn several_reliefs_who_were_off_are_shown_the_brief_that_the_only_member_left() {
    let (mut mesh, group) = accepted(3, 1);
    pin(&mut mesh, 0, group, "channel 4");
    mesh.partition([0..1, 1..3]);
    (1..3).for_each(|relief| _ = mesh.add(0, group, relief));
    leave(&mut mesh, 0, group);
    mesh.heal();
    mesh.run_for(secs(120));
    (1..3).for_each(|relief| assert_eq!(brief(&mesh, relief, group), ["channel 4"]));
    pin(&mut mesh, 1, group, "channel 5");
    assert_eq!(brief(&mesh, 2, group), ["channel 5"]);
}

/// Node 2 withdraws its marker once all others have applied its removal. It is then invited again, and so is node 3.
fn withdraw_too_late() -> (Script, GroupId) {
    let (mut mesh, group) = accepted(4, 4);
    let marker = send(&mut mesh, 2, group, somewhere("wire"), &[HAZARD]);
    leave(&mut mesh, 3, group);
    mesh.partition([0..2, 2..4]);
    mesh.remove(0, group, 2);
    say(&mut mesh, 2, group, "", &revise(marker, true));
    mesh.heal();
    mesh.run_for(secs(60));
    [2, 3].into_iter().for_each(|it| join(&mut mesh, 0, group, it));
    (mesh, group)
}

#[test]
fn a_returner_sends_no_word_of_what_it_wrote_after_its_removal() {
    let (mesh, group) = withdraw_too_late();
    [0, 1, 3].into_iter().for_each(|at| assert_eq!(markers(&mesh, at, group), ["wire"]));
}

#[test]
fn what_counts_for_no_member_does_not_count_for_its_sender_who_is_back() {
    let (mesh, group) = withdraw_too_late();
    assert_eq!(
        markers(&mesh, 2, group),
        markers(&mesh, 0, group),
        "it counts for its sender alone"
    );
}

#[test]
fn what_counts_for_no_member_does_not_count_for_a_sender_who_is_out_and_back_in_one_split() {
    let (mut mesh, group) = accepted(4, 4);
    let order = send(&mut mesh, 3, group, to_everyone("cross"), &[]);
    mesh.partition([0..3, 3..4]);
    say(&mut mesh, 3, group, "do not", &revise(order, true));
    send(&mut mesh, 3, group, somewhere("wire"), &[HAZARD]);
    mesh.remove(0, group, 3);
    mesh.run_for(secs(2));
    mesh.add(0, group, 3);
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.run_for(secs(40));
    let present = |at| (fate(&mesh, at, group, (3, order)), markers(&mesh, at, group));
    (0..3).for_each(|at| assert_eq!(present(3), present(at), "it counts for its sender alone"));
}

#[test]
fn what_a_thief_has_ended_at_one_member_is_not_ended_for_the_rest_by_a_handover() {
    let (mut mesh, group) = accepted(5, 4);
    let of = send(&mut mesh, 0, group, somewhere("wire"), &[HAZARD]);
    let own = send(&mut mesh, 3, group, somewhere("pit"), &[HAZARD]);
    mesh.partition([0..2, 2..5]);
    mesh.remove_for_cause(0, group, 3);
    say(&mut mesh, 3, group, "", &[Extension::Unmark(Unmark { of })]);
    say(&mut mesh, 3, group, "", &revise(own, true));
    mesh.heal();
    mesh.run_for(secs(60));
    join(&mut mesh, 0, group, 4);
    let handover = share(&mut mesh, 0, group, 4);
    read(&mut mesh, 4, group, handover);
    mesh.run_for(secs(60));
    (0..2).for_each(|at| assert_eq!(markers(&mesh, at, group), ["wire", "pit"]));
    assert_eq!(markers(&mesh, 4, group), ["wire"]);
}

#[test]
fn a_returner_whose_inviter_goes_off_at_once_passes_the_brief_on() {
    let (mut mesh, group) = accepted(3, 2);
    pin(&mut mesh, 0, group, "channel 4");
    leave(&mut mesh, 1, group);
    mesh.add(0, group, 1);
    mesh.run_for(secs(2));
    mesh.inflict(0, NodeFault::Kill);
    join(&mut mesh, 1, group, 2);
    mesh.run_for(secs(60));
    assert_eq!(brief(&mesh, 2, group), ["channel 4"]);
}

#[test]
fn a_thiefs_brief_is_not_copied_by_the_member_who_had_it_first() {
    let (mut mesh, group) = accepted(4, 3);
    pin(&mut mesh, 0, group, "school");
    mesh.partition([0..1, 1..4]);
    mesh.remove_for_cause(0, group, 2);
    pin(&mut mesh, 2, group, "a trap");
    mesh.heal();
    mesh.run_for(secs(60));
    join(&mut mesh, 0, group, 3);
    assert_eq!(brief(&mesh, 0, group), ["school"], "the thief's brief has spread");
}

#[test]
fn a_thiefs_brief_does_not_spread_after_a_later_joiners_report() {
    let (mut mesh, group) = accepted(4, 3);
    pin(&mut mesh, 0, group, "school");
    mesh.partition([[0, 3], [1, 2]]);
    join(&mut mesh, 0, group, 3);
    mesh.remove_for_cause(3, group, 2);
    pin(&mut mesh, 2, group, "a trap");
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(brief(&mesh, 0, group), ["school"], "the thief's brief has spread");
}

/// Node 4 changes everything on its side of a split, after the other has removed it.
fn change_all_too_late(is_for_cause: bool) -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = accepted(6, 5);
    pin(&mut mesh, 0, group, "school");
    let order = send(&mut mesh, 4, group, to_everyone("cross"), &[]);
    let of = send(&mut mesh, 0, group, somewhere("wire"), &[HAZARD]);
    let [moved] = revise(send(&mut mesh, 4, group, somewhere("pit"), &[HAZARD]), false);
    mesh.partition([0..2, 2..6]);
    if is_for_cause {
        mesh.remove_for_cause(0, group, 4);
    } else {
        mesh.remove(0, group, 4);
        mesh.restart(4, NodeFault::Kill);
    }
    mesh.run_for(secs(30));
    pin(&mut mesh, 4, group, "church");
    say(&mut mesh, 4, group, "do not", &revise(order, true));
    say(&mut mesh, 4, group, "gone", &[Extension::Unmark(Unmark { of })]);
    send(&mut mesh, 4, group, somewhere("no pit"), &[HAZARD, moved]);
    assert_eq!([brief(&mesh, 2, group), markers(&mesh, 2, group)], [["church"], ["no pit"]]);
    (mesh, group, order)
}

#[test_case(true, None)]
#[test_case(false, None)]
#[test_case(true, Some(NodeFault::PowerLoss))]
#[test_case(true, Some(NodeFault::Wipe))]
fn what_was_written_after_a_removal_stops_counting_for_those_who_had_not_heard(
    is_for_cause: bool,
    fault: Option<NodeFault>,
) {
    let (mut mesh, group, order) = change_all_too_late(is_for_cause);
    for _ in 0..2 {
        fault.inspect(|&it| mesh.restart(2, it));
        mesh.run_for(secs(30));
        mesh.heal();
        mesh.run_for(secs(60));
    }
    [4, 5].into_iter().for_each(|it| join(&mut mesh, 3, group, it));
    mesh.run_for(secs(60));
    for at in 0..5 {
        assert_eq!(markers(&mesh, at, group), ["wire", "pit"], "at {at}");
        assert_eq!(fate(&mesh, at, group, (4, order)), Some(FateState::Doubted), "at {at}");
    }
    (0..6).for_each(|at| assert_eq!(brief(&mesh, at, group), ["school"], "at {at}"));
    (0..4).for_each(|at| {
        assert_eq!(marked(&mesh, at, group), ["church", "do not", "gone", "no pit"])
    });
}

#[test]
fn what_a_member_had_in_time_counts_for_its_sender_who_is_back_and_for_a_wiped_member() {
    let (mut mesh, group) = accepted(4, 4);
    let marker = send(&mut mesh, 3, group, somewhere("wire"), &[HAZARD]);
    mesh.partition([0..2, 2..4]);
    mesh.restart(3, NodeFault::Kill);
    mesh.run_for(secs(30));
    send(&mut mesh, 3, group, somewhere("moved"), &[HAZARD, revise(marker, false)[0].clone()]);
    mesh.remove(0, group, 3);
    mesh.heal();
    mesh.run_for(secs(30));
    join(&mut mesh, 0, group, 3);
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(90));
    (0..4).for_each(|at| assert_eq!(markers(&mesh, at, group), ["moved"], "at {at}"));
}

#[test]
fn what_counts_for_no_member_does_not_count_for_its_sender_after_a_wipe_either() {
    let (mut mesh, group) = withdraw_too_late();
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(90));
    assert_eq!(markers(&mesh, 2, group), ["wire"]);
}

#[test]
fn a_relief_has_the_markers_of_its_handover_again_after_a_wipe_without_reading_it() {
    let (mut mesh, group) = accepted(4, 3);
    send(&mut mesh, 0, group, somewhere("wire"), &[HAZARD]);
    join(&mut mesh, 0, group, 3);
    let handover = share(&mut mesh, 0, group, 3);
    read(&mut mesh, 3, group, handover);
    mesh.run_for(secs(60));
    mesh.restart(3, NodeFault::Wipe);
    mesh.run_for(secs(60));
    mesh.command(3, |node, now| node.accept(now, group));
    mesh.run_for(secs(30));
    assert_eq!(markers(&mesh, 3, group), ["wire"]);
}

#[test]
fn a_marker_outlasts_a_later_handover_if_an_earlier_one_has_it_too() {
    let (mut mesh, group) = accepted(4, 3);
    send(&mut mesh, 0, group, somewhere("wire"), &[HAZARD]);
    join(&mut mesh, 0, group, 3);
    for keep_s in [None, Some(KEEP_S)] {
        keep(&mut mesh, 0, group, keep_s);
        let handover = share(&mut mesh, 0, group, 3);
        read(&mut mesh, 3, group, handover);
    }
    mesh.run_for(secs(GONE_S));
    assert_eq!(messages(&mesh, 3, group).iter().filter(|it| it.handover().is_some()).count(), 1);
    assert_eq!(markers(&mesh, 3, group), ["wire"]);
}

#[test]
fn a_handover_that_was_deleted_with_its_group_puts_nothing_on_a_returners_map() {
    let (mut mesh, group) = accepted(4, 3);
    send(&mut mesh, 0, group, somewhere("wire"), &[HAZARD]);
    join(&mut mesh, 0, group, 3);
    share(&mut mesh, 0, group, 3);
    assert_eq!(markers(&mesh, 3, group), ["wire"]);
    leave(&mut mesh, 3, group);
    mesh.command(3, |node, now| node.delete(now, group));
    join(&mut mesh, 0, group, 3);
    mesh.restart(3, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!(markers(&mesh, 3, group), [""; 0]);
}

#[test_case(true; "it is back")]
#[test_case(false; "it deletes the group too")]
fn a_deleted_group_keeps_an_answer_for_an_orders_sender_who_is_out_until(is_back: bool) {
    let (mut mesh, group) = accepted(5, 5);
    let is_erased = |mesh: &Script| mesh.events(1, group) == [Happening::Deleted];
    let order = send(&mut mesh, 0, group, to_everyone("close the sluice"), &[]);
    leave(&mut mesh, 0, group);
    mesh.command(1, |node, now| node.acknowledge(now, group, order));
    leave(&mut mesh, 1, group);
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.run_for(secs(900));
    assert!(!is_erased(&mesh), "the answer is erased");
    if is_back {
        join(&mut mesh, 2, group, 0);
    } else {
        mesh.command(0, |node, now| node.delete(now, group));
    }
    mesh.wait_for(secs(1800), is_erased);
    if is_back {
        let call = mesh.command(0, |node, now| node.roll_call(now, group, order));
        assert_eq!(call.acknowledged, [mesh.person(1)]);
    }
}

#[test]
fn a_new_shift_that_removes_the_old_one_at_once_has_the_brief() {
    let (mut mesh, group) = accepted(3, 2);
    pin(&mut mesh, 0, group, "staging at the school");
    mesh.add(0, group, 2);
    mesh.run_for(secs(2));
    mesh.command(2, |node, now| node.accept(now, group));
    (0..2).for_each(|it| _ = mesh.remove(2, group, it));
    mesh.run_for(secs(60));
    assert_eq!(brief(&mesh, 2, group), ["staging at the school"]);
}

#[test]
fn a_returner_learns_what_a_marked_message_and_then_a_true_one_have_ended() {
    let (mut mesh, group) = accepted(4, 4);
    let order = send(&mut mesh, 2, group, to_everyone("cross"), &[]);
    let of = send(&mut mesh, 1, group, somewhere("wire"), &[HAZARD]);
    mesh.partition([NodeSet::from_iter([2]), NodeSet::from_iter([0, 1, 3])]);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(5));
    say(&mut mesh, 2, group, "", &revise(order, true));
    say(&mut mesh, 2, group, "", &[Extension::Unmark(Unmark { of })]);
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(fate(&mesh, 3, group, (2, order)), Some(FateState::Doubted));
    join(&mut mesh, 0, group, 2);
    leave(&mut mesh, 3, group);
    say(&mut mesh, 2, group, "again", &revise(order, true));
    say(&mut mesh, 0, group, "", &[Extension::Unmark(Unmark { of })]);
    join(&mut mesh, 0, group, 3);
    assert_eq!(fate(&mesh, 3, group, (2, order)), Some(FateState::Withdrawn));
    assert_eq!(markers(&mesh, 3, group), [""; 0]);
    let refused = refusal(&mut mesh, 3, |node, now| node.acknowledge(now, group, order));
    assert_eq!(refused, Error::Superseded);
}

/// Node 1 has not heard of the thief's removal, and sends word of its ends for node 4. Node 3 has them marked.
fn pass_on_a_thiefs_ends() -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = accepted(5, 5);
    leave(&mut mesh, 2, group);
    join(&mut mesh, 0, group, 2);
    let order = send(&mut mesh, 2, group, to_everyone("cross"), &[]);
    let of = send(&mut mesh, 1, group, somewhere("wire"), &[HAZARD]);
    leave(&mut mesh, 4, group);
    mesh.partition([NodeSet::from_iter([0, 3]), NodeSet::from_iter([1, 2, 4])]);
    mesh.remove_for_cause(0, group, 2);
    mesh.run_for(secs(5));
    say(&mut mesh, 2, group, "", &revise(order, true));
    say(&mut mesh, 2, group, "", &[Extension::Unmark(Unmark { of })]);
    join(&mut mesh, 1, group, 4);
    mesh.heal();
    mesh.run_for(secs(60));
    (mesh, group, order)
}

#[test]
fn word_of_a_thiefs_end_falls_at_a_returner_who_never_had_it() {
    let (mesh, group, order) = pass_on_a_thiefs_ends();
    assert!(!markers(&mesh, 4, group).is_empty(), "the thief's end holds");
    assert_eq!(fate(&mesh, 4, group, (2, order)), Some(FateState::Unknown));
}

#[test]
fn a_returner_who_had_word_of_a_thiefs_ends_believes_that_of_true_ones_also_after_a_wipe() {
    let (mut mesh, group, order) = pass_on_a_thiefs_ends();
    let all = messages(&mesh, 0, group);
    let of = all.iter().find(|it| it.marker().is_some()).unwrap().id;
    join(&mut mesh, 0, group, 2);
    leave(&mut mesh, 4, group);
    say(&mut mesh, 2, group, "again", &revise(order, true));
    say(&mut mesh, 0, group, "", &[Extension::Unmark(Unmark { of })]);
    join(&mut mesh, 0, group, 4);
    for _ in 0..2 {
        assert_eq!(fate(&mesh, 4, group, (2, order)), Some(FateState::Withdrawn));
        assert_eq!(markers(&mesh, 4, group), [""; 0]);
        mesh.restart(4, NodeFault::Wipe);
        mesh.run_for(secs(120));
    }
}

#[test]
fn word_of_a_true_end_outlasts_a_later_report_of_its_author_by_a_joiner() {
    let (mut mesh, group) = accepted(4, 3);
    let order = send(&mut mesh, 1, group, to_everyone("cross"), &[]);
    let of = send(&mut mesh, 0, group, somewhere("wire"), &[HAZARD]);
    leave(&mut mesh, 2, group);
    say(&mut mesh, 1, group, "", &revise(order, true));
    say(&mut mesh, 1, group, "", &[Extension::Unmark(Unmark { of })]);
    mesh.inflict(1, NodeFault::Kill);
    (2..4).for_each(|it| join(&mut mesh, 0, group, it));
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove_for_cause(3, group, 1);
    mesh.run_for(secs(60));
    assert_eq!(fate(&mesh, 2, group, (1, order)), Some(FateState::Withdrawn));
    assert_eq!(markers(&mesh, 2, group), [""; 0]);
}

#[test]
fn a_returner_does_not_believe_word_of_the_very_ends_that_it_has_marked() {
    let (mut mesh, group, order) = pass_on_a_thiefs_ends();
    leave(&mut mesh, 3, group);
    join(&mut mesh, 0, group, 3);
    assert_eq!(fate(&mesh, 3, group, (2, order)), Some(FateState::Unknown));
    assert_eq!(markers(&mesh, 3, group), ["wire?"]);
}

#[test_case(false; "all is back")]
#[test_case(true; "it is cut off first")]
fn a_removed_node_stops_putting_off_a_new_retry_key_once(is_cut_off: bool) {
    let (mut mesh, group) = accepted(4, 4);
    let send = |mesh: &mut Script, is_first| {
        let content = Content { text: "never sent".into(), ..Content::default() };
        refusal(mesh, 0, |node, now| {
            node.trying(is_first, |it| it.send(now, group, content, Some("new")))
        })
    };
    mesh.inflict(0, NodeFault::Backup);
    (0..100).for_each(|_| _ = say(&mut mesh, 0, group, &"backlog".repeat(100), &[]));
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Restore);
    while mesh.standing(0, group) != Some(Standing::Out) {
        mesh.run_for(crate::ms(1));
    }
    assert_eq!(send(&mut mesh, false), Error::Busy);
    if is_cut_off {
        mesh.partition([0..1, 1..4]);
    }
    mesh.run_for(secs(120));
    for _ in 0..100 {
        // Cut off, it can't tell a new key from a lost one unless its client says so.
        assert_eq!(send(&mut mesh, is_cut_off), Error::NotAMember);
        mesh.run_for(secs(3));
    }
}

#[test]
fn a_removed_node_that_is_cut_off_from_its_lost_messages_refuses_only_first_tries() {
    let (mut mesh, group) = accepted(4, 4);
    let send = |mesh: &mut Script, key, is_first| {
        let content = Content { text: "send the boat".into(), ..Content::default() };
        let send = |node: &mut tidewater_core::Node, now| {
            node.trying(is_first, |it| it.send(now, group, content, Some(key)))
        };
        mesh.call(0, send).unwrap()
    };
    mesh.inflict(0, NodeFault::Backup);
    (0..100).for_each(|_| _ = say(&mut mesh, 0, group, &"backlog".repeat(100), &[]));
    let id = send(&mut mesh, "boat", true);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Restore);
    while mesh.standing(0, group) != Some(Standing::Out) {
        mesh.run_for(crate::ms(1));
    }
    mesh.partition([0..1, 1..4]);
    mesh.run_for(secs(600));
    assert_eq!(send(&mut mesh, "boat", false), Err(Error::Busy));
    assert_eq!(send(&mut mesh, "new", true), Err(Error::NotAMember));
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(send(&mut mesh, "boat", false), id);
    assert_eq!(send(&mut mesh, "new", false), Err(Error::NotAMember));
}

#[test]
fn a_removed_node_that_is_getting_its_messages_back_does_not_refuse_a_retry() {
    let (mut mesh, group) = accepted(4, 4);
    let retry = |mesh: &mut Script| {
        let content = Content { text: "send the boat".into(), ..Content::default() };
        mesh.call(0, |node, now| node.send_with(now, group, content, &[], Some("boat"))).unwrap()
    };
    mesh.inflict(0, NodeFault::Backup);
    (0..100).for_each(|_| _ = say(&mut mesh, 0, group, &"backlog".repeat(100), &[]));
    let id = retry(&mut mesh);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Restore);
    while mesh.standing(0, group) != Some(Standing::Out) {
        mesh.run_for(crate::ms(1));
    }
    assert_eq!(retry(&mut mesh), Err(Error::Busy));
    for _ in 0..3000 {
        let answer = retry(&mut mesh);
        assert!(answer == id || answer == Err(Error::Busy), "it is refused: {answer:?}");
        mesh.run_for(crate::ms(10));
    }
    assert_eq!(retry(&mut mesh), id);
}

/// Node 0 is cut off, and has this clock. Node 3 marks a hazard, node 0 removes it for cause, and a thief marks another.
fn mark_around_a_removal(offset_s: f64) -> (Script, GroupId) {
    let (mut mesh, group) = accepted(4, 4);
    mesh.inflict(0, NodeFault::Clock(offset_s));
    mesh.run_for(secs(300));
    mesh.partition([0..1, 1..4]);
    send(&mut mesh, 3, group, somewhere("wire"), &[HAZARD]);
    mesh.run_for(secs(10));
    mesh.remove_for_cause(0, group, 3);
    send(&mut mesh, 3, group, somewhere("a trap"), &[HAZARD]);
    mesh.run_for(secs(30));
    (mesh, group)
}

#[track_caller]
fn check_only_the_owners_counts(mut mesh: Script, group: GroupId) {
    mesh.heal();
    mesh.run_for(secs(120));
    (0..3).for_each(|at| assert_eq!(markers(&mesh, at, group), ["wire"], "a wrong map, at {at}"));
}

#[test_case(-120.0, None)]
#[test_case(-86400.0, None)]
#[test_case(-120.0, Some(0.0); "set right since")]
#[test_case(0.0, Some(-86400.0); "set back since")]
fn a_removers_slow_clock_undoes_no_saved_work_and_spares_no_thiefs(
    offset_s: f64,
    later: Option<f64>,
) {
    let (mut mesh, group) = mark_around_a_removal(offset_s);
    later.inspect(|&it| mesh.inflict(0, NodeFault::Clock(it)));
    check_only_the_owners_counts(mesh, group);
}

/// Node 0's clock is slow, and so many are on its side of a split.
#[test_case(1; "alone")]
#[test_case(57; "with most")]
fn a_removers_slow_clock_undoes_no_saved_work_in_a_large_group(near: NodeIndex) {
    let (mut mesh, group) = accepted(60, 60);
    mesh.inflict(0, NodeFault::Clock(-120.0));
    mesh.run_for(secs(300));
    mesh.partition([0..near, near..60]);
    send(&mut mesh, 59, group, somewhere("wire"), &[HAZARD]);
    mesh.run_for(secs(10));
    mesh.remove_for_cause(0, group, 59);
    send(&mut mesh, 59, group, somewhere("a trap"), &[HAZARD]);
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(120));
    (0..59).for_each(|at| assert_eq!(markers(&mesh, at, group), ["wire"], "a wrong map, at {at}"));
}

#[test]
fn a_members_clock_that_leaps_after_a_removal_spares_no_thiefs_work() {
    let (mut mesh, group) = mark_around_a_removal(0.0);
    mesh.inflict(1, NodeFault::Clock(86400.0));
    check_only_the_owners_counts(mesh, group);
}

#[test]
fn a_thiefs_work_is_undone_although_its_remover_can_not_be_asked() {
    let (mut mesh, group) = mark_around_a_removal(0.0);
    mesh.partition([0..2, 2..4]);
    mesh.run_for(secs(30));
    mesh.inflict(0, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(30));
    (1..3).for_each(|at| assert_eq!(markers(&mesh, at, group), ["wire"]));
}

#[test]
#[should_panic(expected = "a wrong map")]
fn known_issue_the_slow_clock_of_a_remover_who_has_restarted_since_undoes_no_saved_work() {
    let (mut mesh, group) = mark_around_a_removal(-120.0);
    mesh.restart(0, NodeFault::Kill);
    check_only_the_owners_counts(mesh, group);
}

/// Node 2's marker is saved while node 0, which is cut off, removes it. Of those who had it, only node 3 stays.
#[test_case(false)]
#[test_case(true)]
fn a_returners_saved_work_counts_although_all_who_had_it_have_left_or_been_wiped(
    are_leavers_gone: bool,
) {
    let (mut mesh, group) = accepted(5, 4);
    mesh.partition([0..1, 1..5]);
    send(&mut mesh, 2, group, somewhere("wire"), &[HAZARD]);
    mesh.remove(0, group, 2);
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(markers(&mesh, 0, group), ["wire"]);
    join(&mut mesh, 0, group, 4);
    for leaver in 0..2 {
        leave(&mut mesh, leaver, group);
        are_leavers_gone.then(|| mesh.inflict(leaver, NodeFault::Destroy));
    }
    mesh.restart(3, NodeFault::Wipe);
    mesh.run_for(secs(120));
    // Until it may write, nobody can tell the returner that it has missed nothing.
    are_leavers_gone.then(|| crate::pass_over(&mut mesh, 3, group, &[0, 1]));
    join(&mut mesh, 4, group, 2);
    mesh.run_for(secs(120));
    assert_eq!(markers(&mesh, 2, group), ["wire"], "it has undone its own");
    assert_eq!(markers(&mesh, 3, group), ["wire"], "the wiped member has it marked");
}

/// Nodes 2 and 3 learn of a removal and a join together, while neither the remover nor the joiner is on.
#[test]
fn a_thiefs_brief_is_not_passed_on_while_its_removal_is_being_dated() {
    for seed in 1..=8 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 6, crate::quick_link()), 5);
        (0..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
        pin(&mut mesh, 0, group, "true");
        mesh.partition([[0, 1, 5], [2, 3, 4]]);
        mesh.remove_for_cause(0, group, 4);
        join(&mut mesh, 0, group, 5);
        pin(&mut mesh, 4, group, "false");
        [0, 4, 5].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
        mesh.heal();
        mesh.run_for(secs(60));
        (1..4).for_each(|at| assert_eq!(brief(&mesh, at, group), ["true"], "at {at}, seed {seed}"));
    }
}

#[test]
fn a_guest_who_is_let_in_again_hears_of_a_marker_that_was_taken_off() {
    let (mut mesh, group) = crate::handovers::accepted(6, 5);
    mesh.partition([0..3, 3..6]);
    mesh.remove(0, group, 3);
    crate::handovers::join(&mut mesh, 3, group, 5);
    let of = send(&mut mesh, 4, group, somewhere("bridge"), &[HAZARD]);
    mesh.heal();
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(5, group), Some(Standing::Out));
    say(&mut mesh, 4, group, "", &[Extension::Unmark(Unmark { of })]);
    let guest = [mesh.person(5)];
    mesh.command(4, |node, now| node.let_in(now, group, &guest));
    mesh.run_for(secs(120));
    assert!(mesh.agree(group, [4, 5]) && markers(&mesh, 4, group).is_empty());
    assert_eq!(markers(&mesh, 5, group), [""; 0], "it is still on the map");
}

#[test_case(false; "at once")]
#[test_case(true; "behind summaries")]
fn a_guest_who_is_let_in_again_learns_all_that_has_ended(is_summarised: bool) {
    let mesh = if is_summarised { Script::start_summarising(6, 4) } else { Script::start(6) };
    let (mut mesh, group) = settled_on(mesh, 5);
    (0..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    let rename_often = |mesh: &mut Script| {
        for count in 0..30 * u32::from(is_summarised) {
            mesh.command(0, |node, now| node.rename(now, group, &format!("{count}")));
            mesh.run_for(secs(1));
        }
    };
    mesh.partition([NodeSet::from_iter([2, 4]), NodeSet::from_iter([0, 1, 3, 5])]);
    mesh.remove(2, group, 3);
    join(&mut mesh, 3, group, 5);
    let shift = Shift::begin(&mut mesh, group);
    mesh.heal();
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(5, group), Some(Standing::Out));
    shift.change(&mut mesh, group);
    rename_often(&mut mesh);
    let guest = [mesh.person(5)];
    mesh.command(0, |node, now| node.let_in(now, group, &guest));
    mesh.run_for(secs(120));
    shift.assert_known(&mut mesh, 5, group);
    rename_often(&mut mesh);
    shift.assert_known(&mut mesh, 5, group);
}
