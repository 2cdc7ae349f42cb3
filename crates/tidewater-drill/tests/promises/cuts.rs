//! All members come to the same verdict on a former member's messages, by the cut in the ledger.

use test_case::test_case;
use tidewater_core::{GroupId, forensics, ledger::update::Action};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
    swarm::disputed_marks,
};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, brief, join, pin},
    has,
    marks::marked,
    present::{HAZARD, markers, somewhere},
    quick_link, reference_link, save, secs, settled, settled_on,
};

/// How many updates on a node's disk extend cuts.
pub fn extensions(mesh: &Script, at: NodeIndex, group: GroupId) -> usize {
    let ledger = forensics::ledger(mesh.disk(at), group);
    ledger.updates().filter(|it| matches!(it.action, Action::Cut(_))).count()
}

#[test]
fn a_removal_that_has_seen_all_takes_no_extension() {
    let (mut mesh, group) = settled(4, 4);
    save(&mut mesh, 1, group, "old");
    mesh.run_for(secs(2));
    mesh.remove(0, group, 1);
    mesh.run_for(secs(60));
    assert_eq!(extensions(&mesh, 0, group), 0);
}

/// All have had the leaver's message, so each of them owes the same extension.
#[test_case(500, 0; "all are on")]
#[test_case(120, 60; "half are off")]
fn few_of_hundreds_extend_a_cut_and_that_changes_no_keys(members: NodeIndex, off: NodeIndex) {
    let (mut mesh, group) = settled_on(Script::start_with(1, members, reference_link()), members);
    save(&mut mesh, 1, group, "goodbye");
    mesh.wait_for(secs(60), |mesh| (2..members).all(|at| has(mesh, at, group, "goodbye")));
    let on = 2..members - off;
    (on.end..members).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.remove(1, group, 1);
    mesh.wait_for(secs(10), |mesh| {
        mesh.agree(group, on.clone()) && !mesh.roster(2, group).contains(1)
    });
    let head = mesh.epoch(2, group).unwrap().id;
    mesh.run_for(secs(60));
    let signed = extensions(&mesh, 2, group);
    println!("{signed} of {} have signed", on.len());
    assert!((1..=4).contains(&signed), "{signed} have signed");
    assert!(on.clone().all(|at| mesh.epoch(at, group).unwrap().id == head));
}

#[test]
fn a_history_counts_for_a_wiped_member_after_all_its_witnesses_have_gone_behind_summaries() {
    let (mut mesh, group) = settled_on(Script::start_summarising(5, 4), 4);
    save(&mut mesh, 1, group, "old");
    join(&mut mesh, 0, group, 4);
    mesh.remove(4, group, 1);
    mesh.wait_for(secs(5), |mesh| [0, 2].iter().all(|&at| !mesh.roster(at, group).contains(1)));
    [0, 2].into_iter().for_each(|it| _ = mesh.remove(it, group, it));
    mesh.inflict(3, NodeFault::Kill);
    mesh.run_for(secs(10));
    [0, 2].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Destroy));
    for count in 0..40 {
        mesh.command(4, |node, now| node.rename(now, group, &format!("{count}")));
        mesh.run_for(secs(1));
    }
    mesh.restart(3, NodeFault::Wipe);
    mesh.wait_for(secs(300), |mesh| has(mesh, 3, group, "old"));
    mesh.run_for(secs(60));
    assert_eq!(marked(&mesh, 3, group), [""; 0]);
}

#[test_case(false; "by an old member")]
#[test_case(true; "by a later joiner")]
fn a_sender_who_is_back_is_told_that_what_it_wrote_too_late_is_marked(is_by_joiner: bool) {
    let (mut mesh, group) = accepted(5, 4);
    pin(&mut mesh, 1, group, "school");
    mesh.partition([NodeSet::from_iter([1]), NodeSet::from_iter([0, 2, 3, 4])]);
    pin(&mut mesh, 1, group, "church");
    join(&mut mesh, 0, group, 4);
    mesh.remove(if is_by_joiner { 4 } else { 0 }, group, 1);
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.run_for(secs(60));
    join(&mut mesh, 0, group, 1);
    assert_eq!(marked(&mesh, 1, group), ["church"]);
    assert_eq!(disputed_marks(&mesh), [""; 0]);
    (0..5).for_each(|at| assert_eq!(brief(&mesh, at, group), ["school"], "at {at}"));
}

/// Node 0 is cut off, and removes node 3 for cause. Its thief then pins, and leaves, which its side believes.
#[test]
fn a_removal_for_cause_outweighs_an_extension_that_a_leave_has_brought_about() {
    let (mut mesh, group) = accepted(4, 4);
    pin(&mut mesh, 3, group, "school");
    mesh.partition([0..1, 1..4]);
    mesh.remove_for_cause(0, group, 3);
    mesh.run_for(secs(5));
    pin(&mut mesh, 3, group, "a trap");
    mesh.remove(3, group, 3);
    mesh.run_for(secs(30));
    assert_eq!((extensions(&mesh, 1, group), brief(&mesh, 1, group)), (1, vec!["a trap".into()]));
    mesh.heal();
    mesh.run_for(secs(60));
    for at in 0..3 {
        assert_eq!([brief(&mesh, at, group), marked(&mesh, at, group)], [["school"], ["a trap"]]);
    }
}

#[test]
fn a_removal_for_cause_clears_nothing_that_was_marked() {
    let (mut mesh, group) = settled_on(Script::start_with(1, 3, quick_link()), 3);
    mesh.partition([0..2, 2..3]);
    mesh.remove(0, group, 2);
    mesh.send(2, group, "by a thief");
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| (0..2).all(|at| has(mesh, at, group, "by a thief")));
    mesh.remove_for_cause(0, group, 2);
    mesh.run_for(secs(30));
    (0..2).for_each(|at| assert_eq!(marked(&mesh, at, group), ["by a thief"]));
}

#[test]
fn members_vouch_anew_for_what_a_remover_had_seen_once_that_ones_device_is_lost() {
    let (mut mesh, group) = settled(5, 5);
    save(&mut mesh, 1, group, "old");
    mesh.run_for(secs(2));
    mesh.remove(4, group, 1);
    mesh.run_for(secs(30));
    mesh.remove_for_cause(0, group, 4);
    mesh.run_for(secs(30));
    mesh.restart(3, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| has(mesh, 3, group, "old"));
    assert!([0, 2, 3].iter().all(|&at| marked(&mesh, at, group).is_empty()));
}

/// Nobody has had any of it before the leave, since all its readers were off by then. Node 2 has joined in the middle.
#[test_case(1; "in two epochs")]
#[test_case(40; "in more epochs than a leave has passages")]
fn a_reader_who_joined_in_the_middle_of_a_leavers_run_marks_none_of_it(epochs: u32) {
    let (mut mesh, group) = accepted(3, 2);
    crate::expiry::keep(&mut mesh, 0, group, Some(86_400));
    mesh.send(1, group, "before the join");
    mesh.run_for(secs(10));
    join(&mut mesh, 0, group, 2);
    mesh.inflict(0, NodeFault::Destroy);
    mesh.inflict(2, NodeFault::Kill);
    for count in 0..epochs {
        mesh.refresh(1, group);
        (0..2).for_each(|it| _ = mesh.send(1, group, &format!("{count}, {it}")));
        mesh.run_for(secs(10));
    }
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.inflict(2, NodeFault::Start);
    mesh.wait_for(secs(300), |mesh| mesh.inbox(2, group).len() == 2 * epochs as usize);
    mesh.run_for(secs(30));
    assert_eq!(marked(&mesh, 2, group), [""; 0]);
}

/// Node 0 is off. A joiner removes the sender, and each of the witnesses leaves as soon as it hears of that.
#[test]
fn the_witnesses_of_a_large_group_extend_a_cut_before_they_leave() {
    let (mut mesh, group) = settled(44, 43);
    mesh.inflict(0, NodeFault::Kill);
    save(&mut mesh, 1, group, "old");
    join(&mut mesh, 2, group, 43);
    let (sender, mut witnesses) = (mesh.person(1), Vec::from_iter(2..43));
    mesh.remove(43, group, 1);
    let has_heard =
        |mesh: &Script, at| mesh.group(at, group).unwrap().members.iter().all(|it| it.id != sender);
    mesh.wait_for(secs(10), |mesh| witnesses.iter().all(|&at| has_heard(mesh, at)));
    witnesses.drain(..).for_each(|at| _ = mesh.remove(at, group, at));
    mesh.run_for(secs(30));
    mesh.inflict(0, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| has(mesh, 0, group, "old"));
    mesh.run_for(secs(30));
    assert_eq!(marked(&mesh, 0, group), [""; 0]);
}

/// Node 3's side turns on expiry, so its last message goes before its brief. Its remover has seen neither.
#[test_case(false; "in its first seat")]
#[test_case(true; "in a later seat")]
fn a_former_members_work_counts_everywhere_although_their_last_message_has_expired(is_back: bool) {
    let (mut mesh, group) = accepted(4, 4);
    if is_back {
        save(&mut mesh, 3, group, "first shift");
        mesh.remove(0, group, 3);
        mesh.run_for(secs(10));
        join(&mut mesh, 0, group, 3);
    }
    mesh.partition([0..1, 1..4]);
    pin(&mut mesh, 3, group, "north road");
    keep(&mut mesh, 1, group, Some(KEEP_S));
    save(&mut mesh, 3, group, "going off shift");
    mesh.run_for(secs(GONE_S));
    mesh.remove(0, group, 3);
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(disputed_marks(&mesh), [""; 0]);
    (0..3).for_each(|at| assert_eq!(brief(&mesh, at, group), ["north road"], "at {at}"));
}

/// Node 4 leaves and node 3 invites it back, while the other side removes node 3. It writes as the sides meet, under
/// an epoch that lists its old seat, while node 2, who has seen the invitation, is off.
fn write_in_a_seat_that_is_unknown(seed: u64) -> Option<(Script, GroupId)> {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 5, quick_link()), 5);
    (0..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.partition([0..2, 2..5]);
    mesh.remove(4, group, 4);
    mesh.run_for(secs(10));
    join(&mut mesh, 3, group, 4);
    mesh.remove(0, group, 3);
    for _ in 0..4 {
        mesh.run_for(secs(2));
        mesh.command(0, |node, now| node.refresh(now, group));
    }
    mesh.run_for(secs(3));
    mesh.inflict(2, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(15));
    let write = |node: &mut tidewater_core::Node, now| {
        node.send_with(now, group, somewhere("bridge out"), &[HAZARD], None)
    };
    mesh.call(4, write)?.ok()?;
    mesh.run_for(secs(30));
    (marked(&mesh, 0, group) == ["bridge out"]).then_some((mesh, group))
}

#[test]
fn a_returners_marker_counts_also_for_those_who_had_it_before_the_join() {
    let (mut mesh, group) =
        (0..20).find_map(write_in_a_seat_that_is_unknown).expect("the marker should come first");
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(30));
    if !mesh.roster(0, group).contains(4) {
        join(&mut mesh, 0, group, 4);
    }
    mesh.run_for(secs(60));
    assert_eq!(disputed_marks(&mesh), [""; 0]);
    for at in [0, 1, 2] {
        assert_eq!(markers(&mesh, at, group), ["bridge out"], "at {at}");
    }
}
