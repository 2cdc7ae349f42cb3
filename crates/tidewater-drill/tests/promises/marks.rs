//! The mark on a message that may have been written after its sender's removal.

use tidewater_core::{
    GroupId,
    api::{Happening, Message},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{has, held, member, ms, numbered, quick_link, save, secs, settled_on, shown};

/// Those that have been given with the mark, and not cleared since.
pub fn marked(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<String> {
    let mut marked: Vec<Message> = Vec::new();
    for what in mesh.events(node, group) {
        match what {
            Happening::Cleared(cleared) => marked.retain(|it| it.id != cleared.id),
            what => marked.extend(what.latest_message().filter(|it| it.after_removal).cloned()),
        }
    }
    marked.into_iter().map(|it| it.content.text).collect()
}

/// Node 0 knows node 3 from a ledger that it has refused. Node 3 is then invited again while node 0
/// is cut off, and writes as that ends. Returns once node 0 has a message of it, unless the join
/// has come first.
fn race_a_join(seed: u64, has_had_a_seat: bool) -> Option<(Script, GroupId)> {
    let link = LinkKeys { node_kbit_s: Some(1000.0), ..quick_link() };
    let (mut mesh, group) = settled_on(Script::start_with(seed, 4, link), 3);
    mesh.partition([[0, 2], [1, 3]]);
    mesh.remove(0, group, 1);
    mesh.add(1, group, 3);
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.run_for(secs(30));
    if has_had_a_seat {
        mesh.add(0, group, 3);
        mesh.converge(group, [0, 2, 3]);
        mesh.remove(0, group, 3);
        mesh.run_for(secs(30));
    }

    mesh.partition([0..1, 1..4]);
    // Enough that the ledger takes longer to fetch than an epoch's key.
    for count in 0..1000 {
        mesh.command(2, |node, now| node.rename(now, group, &numbered(count, 60)));
    }
    mesh.add(2, group, 3);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 2..4));
    mesh.heal();
    for _ in 0..1000 {
        mesh.send(3, group, "honest");
        mesh.run_for(ms(50));
        if held(&mesh, 0, group) > 0 {
            break;
        }
    }
    let members = mesh.group(0, group).unwrap().members;
    members.iter().all(|it| it.id != mesh.person(3)).then_some((mesh, group))
}

fn hear_a_joiner_first() -> (Script, GroupId) {
    (0..20)
        .find_map(|seed| race_a_join(seed, false))
        .expect("in some seed the message should come first")
}

#[test]
fn a_joiner_who_was_once_in_a_refused_ledger_is_not_marked_while_its_join_is_on_its_way() {
    let (mut mesh, group) = hear_a_joiner_first();
    mesh.wait_for(secs(30), |mesh| has(mesh, 0, group, "honest"));
    let events = mesh.events(0, group);
    assert!(events.iter().filter_map(Happening::message).all(|it| !it.after_removal));
}

#[test]
fn a_joiner_is_not_marked_while_the_ledger_with_its_join_crawls_over_a_thin_link() {
    let (mut mesh, group) = hear_a_joiner_first();
    mesh.set_link(LinkKeys { node_kbit_s: Some(64.0), ..quick_link() });
    mesh.run_for(secs(10));
    assert!(marked(&mesh, 0, group).is_empty() && !has(&mesh, 0, group, "honest"));
    mesh.wait_for(secs(120), |mesh| has(mesh, 0, group, "honest"));
    assert_eq!(marked(&mesh, 0, group), [""; 0]);
}

/// The reader can't tell this joiner from someone whom a removed member has let in.
#[test]
fn a_joiner_who_is_marked_while_nobody_can_be_asked_is_cleared_once_its_join_comes() {
    let (mut mesh, group) = hear_a_joiner_first();
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Pause));
    mesh.run_for(secs(120));
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Resume));
    mesh.converge(group, [0, 2, 3]);
    assert_eq!(marked(&mesh, 0, group), [""; 0], "it has never lost its seat");
}

#[test]
fn the_log_reads_the_same_after_a_mark_is_taken_off() {
    let (mut mesh, group) = hear_a_joiner_first();
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Pause));
    mesh.run_for(secs(120));
    let before = mesh.events(0, group);
    assert!(!marked(&mesh, 0, group).is_empty());
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Resume));
    mesh.wait_for(secs(120), |mesh| marked(mesh, 0, group).is_empty());
    assert!(mesh.events(0, group).starts_with(&before));
}

#[test]
fn a_client_is_told_once_of_each_mark_that_is_taken_off_even_after_a_power_cut() {
    let (mut mesh, group) = hear_a_joiner_first();
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Pause));
    mesh.run_for(secs(120));
    let was_marked = marked(&mesh, 0, group).len();
    assert!(was_marked > 0);
    mesh.restart(0, NodeFault::PowerLoss);
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Resume));
    mesh.converge(group, [0, 2, 3]);
    mesh.command(2, |node, now| node.rename(now, group, "Another change"));
    mesh.run_for(secs(10));
    let is_cleared = |it: &&Happening| matches!(it, Happening::Cleared(it) if !it.after_removal);
    let cleared = mesh.events(0, group).iter().filter(is_cleared).count();
    assert_eq!((cleared, marked(&mesh, 0, group).len()), (was_marked, 0));
}

#[test]
fn what_was_written_after_a_removal_stays_marked_though_its_sender_is_invited_again() {
    let (mut mesh, group) = settled_on(Script::start(3), 3);
    mesh.partition([0..2, 2..3]);
    mesh.remove(0, group, 2);
    mesh.send(2, group, "by a thief");
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 0, group, "by a thief"));
    mesh.add(0, group, 2);
    mesh.converge(group, 0..3);
    assert_eq!(marked(&mesh, 0, group), ["by a thief"]);
}

/// The thief's epoch names an update of its own, which node 3 took in good faith and brings only later.
#[test]
fn a_thief_gets_no_mark_taken_off_by_changing_the_ledger_first() {
    for is_invited_first in [false, true] {
        let (mut mesh, group) = settled_on(Script::start(5), 4);
        mesh.partition([0..2, 2..5]);
        mesh.remove(0, group, 2);
        mesh.add(2, group, 4);
        mesh.run_for(secs(10));
        mesh.inflict(3, NodeFault::Kill);
        mesh.send(2, group, "by a thief");
        mesh.run_for(secs(5));
        mesh.heal();
        mesh.wait_for(secs(120), |mesh| has(mesh, 0, group, "by a thief"));
        for invites in [is_invited_first, !is_invited_first] {
            match invites {
                true => _ = mesh.add(0, group, 2),
                false => mesh.inflict(3, NodeFault::Start),
            }
            mesh.run_for(secs(120));
        }
        assert_eq!(marked(&mesh, 0, group), ["by a thief"]);
    }
}

#[test]
fn a_member_who_is_back_is_cleared_of_marks_on_what_it_wrote_in_its_new_seat() {
    let race = |seed| race_a_join(seed, true);
    let (mut mesh, group) = (0..20).find_map(race).expect("the message should come first");
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Pause));
    mesh.run_for(secs(120));
    assert_ne!(marked(&mesh, 0, group), [""; 0]);
    (1..4).for_each(|node| mesh.inflict(node, NodeFault::Resume));
    mesh.converge(group, [0, 2, 3]);
    assert_eq!(marked(&mesh, 0, group), [""; 0]);
}

#[test]
fn it_is_marked_too_for_a_member_who_gets_it_only_after_that_invitation() {
    let (mut mesh, group) = settled_on(Script::start(4), 4);
    mesh.inflict(3, NodeFault::Kill);
    mesh.send(2, group, "by its owner");
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..4]);
    mesh.remove(0, group, 2);
    mesh.send(2, group, "by a thief");
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 0, group, "by a thief"));
    mesh.add(0, group, 2);
    mesh.run_for(secs(10));
    mesh.send(2, group, "by its owner again");
    mesh.run_for(secs(5));
    mesh.inflict(3, NodeFault::Start);
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(60));
    for reader in [0, 1, 3] {
        assert_eq!(mesh.inbox(reader, group).len(), 3);
        assert_eq!(marked(&mesh, reader, group), ["by a thief"]);
    }
}

#[test]
fn a_member_who_is_back_is_not_marked_for_what_it_wrote_before_its_remover_joined() {
    let (mut mesh, group) = settled_on(Script::start(5), 4);
    mesh.send(1, group, "old");
    mesh.run_for(secs(5));
    mesh.add(0, group, 4);
    mesh.converge(group, 0..5);
    mesh.remove(4, group, 1);
    mesh.run_for(secs(5));
    mesh.add(0, group, 1);
    mesh.converge(group, 0..5);
    // A sender's own word for its message would not count.
    mesh.inflict(1, NodeFault::Kill);
    mesh.restart(3, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| has(mesh, 3, group, "old"));
    assert_eq!(marked(&mesh, 3, group), [""; 0]);
}

/// Node 1 writes thirty messages, and starts again after the first few. Node 3 is off.
fn write_in_runs(seed: u64, restarts: usize) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 4, quick_link()), 4);
    mesh.inflict(3, NodeFault::Kill);
    for count in 0..30 {
        save(&mut mesh, 1, group, &count.to_string());
        if count < restarts {
            mesh.restart(1, NodeFault::Kill);
        }
    }
    mesh.run_for(secs(5));
    (mesh, group)
}

#[test]
fn a_returner_marks_no_message_that_was_written_just_before_its_senders_removal() {
    let (mut mesh, group) = write_in_runs(1, 0);
    mesh.send(1, group, "goodbye");
    mesh.run_for(secs(1) / 100);
    mesh.remove(0, group, 1);
    mesh.run_for(secs(10));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(120));
    assert!(mesh.inbox(3, group).len() == 31 && marked(&mesh, 2, group).is_empty());
    assert!(marked(&mesh, 3, group).is_empty(), "only the returner marks it");
    assert!(marked(&mesh, 0, group).is_empty(), "only the remover marks it");
}

#[test]
fn nothing_is_marked_that_was_written_in_time_however_often_its_sender_had_started() {
    for (remover, is_back) in [(0, false), (0, true), (1, false)] {
        let (mut mesh, group) = write_in_runs(1, 30);
        mesh.remove(remover, group, 1);
        mesh.run_for(secs(5));
        if is_back {
            mesh.add(0, group, 1);
            mesh.run_for(secs(5));
        }
        mesh.inflict(1, NodeFault::Kill);
        mesh.inflict(3, NodeFault::Start);
        mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group).len() == 30);
        assert_eq!(marked(&mesh, 3, group), [""; 0]);
    }
}

/// Node 2 has not heard of the removal, and takes the thief's message in good faith.
#[test]
fn a_thief_who_has_started_as_often_is_marked_all_the_same() {
    let (mut mesh, group) = write_in_runs(1, 30);
    mesh.partition([0..1, 1..4]);
    mesh.remove(0, group, 1);
    mesh.restart(1, NodeFault::Kill);
    mesh.send(1, group, "by a thief");
    mesh.wait_for(secs(60), |mesh| has(mesh, 2, group, "by a thief"));
    mesh.inflict(1, NodeFault::Kill);
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 0, group, "by a thief"));
    mesh.restart(3, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| has(mesh, 3, group, "by a thief"));
    for reader in [0, 3] {
        assert_eq!(marked(&mesh, reader, group), ["by a thief"]);
    }
}

#[test]
fn what_is_written_once_all_have_applied_a_removal_without_cause_is_marked_by_all() {
    for restarts in [0, 30] {
        let (mut mesh, group) = write_in_runs(1, restarts);
        mesh.partition([&[0, 2, 3][..], &[1]].map(|it| NodeSet::from_iter(it.iter().copied())));
        mesh.remove(0, group, 1);
        mesh.send(1, group, "by a thief");
        mesh.run_for(secs(5));
        mesh.heal();
        mesh.run_for(secs(60));
        mesh.restart(3, NodeFault::Wipe);
        mesh.run_for(secs(120));
        for reader in [0, 2, 3] {
            assert_eq!(marked(&mesh, reader, group), ["by a thief"]);
        }
    }
}

#[test]
fn a_leavers_messages_are_taken_from_a_member_in_reach_rather_than_from_the_leaver() {
    let is_marked = |&seed: &u64| {
        let (mut mesh, group) = write_in_runs(seed, 0);
        mesh.remove(1, group, 1);
        mesh.run_for(secs(5));
        mesh.hold([0, 2]);
        mesh.restart(3, if seed % 2 == 0 { NodeFault::Wipe } else { NodeFault::Kill });
        mesh.run_for(secs(2));
        mesh.release([0, 2]);
        mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group).len() == 30);
        !marked(&mesh, 3, group).is_empty()
    };
    assert_eq!(Vec::from_iter((0..10).filter(is_marked)), [0; 0], "seeds with marks");
}

/// Node 3 is back, and reaches only the leaver.
fn meet_only_the_leaver() -> (Script, GroupId) {
    let (mut mesh, group) = write_in_runs(1, 0);
    mesh.remove(1, group, 1);
    mesh.run_for(secs(5));
    [0, 2].into_iter().for_each(|member| mesh.inflict(member, NodeFault::Kill));
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(3, group).len() == 30);
    (mesh, group)
}

#[test]
fn with_no_member_in_reach_they_are_taken_from_the_leaver() {
    meet_only_the_leaver();
}

#[test]
fn what_came_from_the_leaver_is_cleared_once_a_member_is_in_reach() {
    let (mut mesh, group) = meet_only_the_leaver();
    [0, 2].into_iter().for_each(|member| mesh.inflict(member, NodeFault::Start));
    mesh.run_for(secs(120));
    assert_eq!(marked(&mesh, 3, group), [""; 0], "members had them in time");
}

/// Node 1 writes while node 3 is off, and node 4, which is cut off, then removes it. Those who had its messages are off
/// before they hear of that, and node 3 gets them from their sender.
fn meet_no_witness(count: usize) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(Script::start(5), 5);
    mesh.inflict(3, NodeFault::Kill);
    mesh.partition([0..3, 3..5]);
    for count in 0..count {
        save(&mut mesh, 1, group, &numbered(count, if count < 100 { 1000 } else { 10 }));
        if count % 150 == 149 {
            mesh.command(0, |node, now| node.refresh(now, group));
        }
    }
    mesh.remove(4, group, 1);
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 3..5) && !mesh.roster(3, group).contains(1));
    [0, 2].into_iter().for_each(|member| mesh.inflict(member, NodeFault::Kill));
    mesh.heal();
    mesh.wait_for(secs(600), |mesh| (3..5).all(|at| mesh.inbox(at, group).len() == count));
    (mesh, group)
}

#[test]
fn many_long_messages_in_several_epochs_are_cleared_once_even_after_a_power_cut() {
    let (mut mesh, group) = meet_no_witness(400);
    assert_eq!(std::collections::BTreeSet::from_iter(marked(&mesh, 3, group)).len(), 400);
    mesh.restart(3, NodeFault::PowerLoss);
    [0, 2].into_iter().for_each(|member| mesh.inflict(member, NodeFault::Start));
    mesh.run_for(secs(30));
    let events = mesh.events(3, group);
    let cleared = events.iter().filter(|it| matches!(it, Happening::Cleared(_))).count();
    assert_eq!((cleared, marked(&mesh, 3, group).len()), (400, 0));

    // Their word holds without them.
    [1, 2, 4].into_iter().for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.restart(0, NodeFault::Wipe);
    mesh.wait_for(secs(120), |mesh| mesh.inbox(0, group).len() == 400);
    assert_eq!(marked(&mesh, 0, group), [""; 0]);
}

#[test]
fn messages_are_not_cleared_on_the_word_of_a_member_who_had_them_from_their_sender_too() {
    let (mut mesh, group) = meet_no_witness(30);
    mesh.restart(2, NodeFault::Wipe);
    mesh.wait_for(secs(120), |mesh| mesh.inbox(2, group).len() == 30);
    mesh.run_for(secs(120));
    assert_eq!([2, 3].map(|reader| marked(&mesh, reader, group).len()), [30; 2]);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(120));
    assert_eq!([2, 3].map(|reader| marked(&mesh, reader, group).len()), [0; 2]);
}

/// Node 1 writes, and is out and gone. Node 3 is wiped long afterwards.
fn wipe_long_after(remover: NodeIndex, link: LinkKeys) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(Script::start_summarising(4, 8), 4);
    (0..10).for_each(|_| _ = save(&mut mesh, 1, group, "old"));
    mesh.run_for(secs(2));
    mesh.remove(remover, group, 1);
    mesh.run_for(secs(5));
    mesh.inflict(1, NodeFault::Destroy);
    for count in 0..1500 {
        mesh.command(3, |node, now| node.rename(now, group, &numbered(count, 60)));
        mesh.run_for(secs(1));
    }
    mesh.send(3, group, "since");
    mesh.run_for(secs(5));
    mesh.set_link(link);
    mesh.restart(3, NodeFault::Wipe);
    mesh.wait_for(secs(600), |mesh| shown(mesh, 3, group, "old").len() == 10);
    mesh.run_for(secs(120));
    (mesh, group)
}

#[test]
fn a_wiped_member_marks_nothing_of_someone_who_went_long_ago() {
    let thin = LinkKeys { node_kbit_s: Some(32.0), ..quick_link() };
    for (remover, link) in [(1, quick_link()), (1, thin), (0, thin)] {
        let (mesh, group) = wipe_long_after(remover, link);
        assert_eq!(marked(&mesh, 3, group), [""; 0]);
    }
}

#[test]
fn a_wiped_member_has_the_name_of_someone_who_went_long_ago() {
    let (mut mesh, group) = wipe_long_after(1, quick_link());
    let (name, view) = (member(&mesh, 0, group, 1).name, mesh.group(3, group).unwrap());
    let mut names = mesh.command(3, |node, _| node.long_gone(group));
    names.extend(view.former.into_iter().map(|it| (it.id, it.name)));
    assert_eq!(names, [(mesh.person(1), name)]);
}

fn remove_by_a_later_joiner(
    remove: fn(&mut Script, NodeIndex, GroupId, NodeIndex) -> tidewater_core::UpdateId,
) {
    let (mut mesh, group) = settled_on(Script::start(5), 4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 1, group, "old");
    mesh.inflict(1, NodeFault::Kill);
    mesh.add(0, group, 4);
    mesh.run_for(secs(30));
    remove(&mut mesh, 4, group, 1);
    mesh.run_for(secs(10));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(60));
    assert!(has(&mesh, 3, group, "old"));
    assert_eq!(marked(&mesh, 3, group), [""; 0], "its history is marked");
}

#[test]
fn a_later_joiners_removal_marks_nothing_from_before_its_join() {
    remove_by_a_later_joiner(Script::remove);
}

#[test]
fn a_later_joiners_removal_for_cause_marks_nothing_from_before_its_join() {
    remove_by_a_later_joiner(Script::remove_for_cause);
}

#[test]
fn a_thief_is_marked_although_its_epoch_does_not_list_its_remover() {
    let (mut mesh, group) = settled_on(Script::start(4), 3);
    mesh.partition([[0, 3], [1, 2]]);
    mesh.add(0, group, 3);
    mesh.run_for(secs(60));
    mesh.remove_for_cause(3, group, 1);
    mesh.send(1, group, "by a thief");
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(marked(&mesh, 0, group), ["by a thief"]);
}

#[test]
fn what_a_guest_wrote_before_it_had_to_wait_outside_is_cleared_once_it_is_let_in() {
    let (mut mesh, group) = settled_on(Script::start(5), 4);
    mesh.partition([0..2, 2..5]);
    mesh.remove(0, group, 2);
    mesh.add(2, group, 4);
    mesh.run_for(secs(30));
    mesh.partition([0..4, 4..5]);
    mesh.send(4, group, "by a guest");
    mesh.run_for(secs(60));
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| has(mesh, 0, group, "by a guest"));
    assert_eq!(marked(&mesh, 0, group), ["by a guest"]);
    crate::let_in_waiting(&mut mesh, 0, group, &[4]);
    mesh.run_for(secs(30));
    assert_eq!(marked(&mesh, 0, group), [""; 0]);
}

#[test]
fn a_deleted_message_does_not_come_back_when_its_mark_is_taken_off() {
    let (mut mesh, group) = meet_no_witness(30);
    assert_eq!(marked(&mesh, 3, group).len(), 30);
    mesh.inflict(4, NodeFault::Kill);
    for whom in [0, 2].map(|it| mesh.person(it)) {
        mesh.command(3, |node, now| node.pass_over(now, group, whom));
    }
    mesh.remove(3, group, 3);
    mesh.run_for(secs(30));
    mesh.command(3, |node, now| node.delete(now, group));
    mesh.partition([0..3, 3..4]);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(60));
    mesh.remove(0, group, 3);
    mesh.run_for(secs(60));
    mesh.heal();
    mesh.run_for(secs(60));
    mesh.add(0, group, 3);
    mesh.run_for(secs(120));
    assert!(mesh.agree(group, [0, 3]) && crate::cuts::extensions(&mesh, 3, group) > 0);
    assert!(!mesh.events(3, group).iter().any(|it| matches!(it, Happening::Cleared(_))));
}

/// Nodes 0 and 1 write and leave, while the rest of their shift is off. Two others have joined.
fn change_shifts(absent: NodeIndex, fault: NodeFault) {
    let shift = 2 + absent;
    let (mut mesh, group) = settled_on(Script::start(shift + 2), shift);
    (2..shift).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    (0..2).for_each(|by| _ = mesh.send(by, group, "old"));
    mesh.run_for(secs(5));
    (shift..shift + 2).for_each(|it| _ = mesh.add(0, group, it));
    for leaver in 0..2 {
        mesh.run_for(secs(10));
        mesh.remove(leaver, group, leaver);
    }
    mesh.run_for(secs(1000));
    (2..shift).for_each(|it| mesh.restart(it, fault));
    mesh.run_for(secs(180));
    for at in 2..shift {
        assert_eq!(
            (shown(&mesh, at, group, "old").len(), marked(&mesh, at, group).len()),
            (2, 0),
            "the old shift's messages"
        );
    }
}

#[test]
fn after_a_change_of_shift_those_who_were_off_mark_nothing_of_the_old_one() {
    for (absent, fault) in [(1, NodeFault::Kill), (1, NodeFault::Wipe), (3, NodeFault::Kill)] {
        change_shifts(absent, fault);
    }
}

#[test]
fn after_a_change_of_shift_twenty_who_were_off_mark_nothing_of_the_old_one() {
    change_shifts(20, NodeFault::Kill);
}

/// The last of sixty writes after a restart, in reach of one other, and is removed before that or afterwards.
#[test]
fn one_members_word_reaches_all_of_sixty_and_a_mark_that_stays_costs_them_little() {
    for is_in_time in [true, false] {
        let (mut mesh, group) = settled_on(Script::start(60), 60);
        save(&mut mesh, 59, group, "first");
        mesh.restart(59, NodeFault::Kill);
        mesh.run_for(secs(30));
        mesh.partition([0..58, 58..60]);
        for removes in [!is_in_time, is_in_time] {
            match removes {
                true => _ = mesh.remove(0, group, 59),
                false => _ = mesh.send(59, group, "last"),
            }
            mesh.run_for(secs(5));
        }
        let taps = Vec::from_iter((0..59).map(|it| crate::tap(&mut mesh, it)));
        mesh.heal();
        mesh.run_for(secs(120));
        assert!((0..59).all(|at| has(&mesh, at, group, "last")));
        let marking = (0..59).filter(|&at| !marked(&mesh, at, group).is_empty()).count();
        assert_eq!(marking, if is_in_time { 0 } else { 59 });
        let frames = taps.iter().flat_map(|it| it.try_iter());
        let asks = frames.filter(|it| crate::is_frame(it, "ask messages"));
        let bytes: usize = asks.map(|it| it.len()).sum();
        eprintln!("BYTES {bytes}");
        assert!(bytes < 59 * 1200, "{bytes} bytes of requests");
    }
}
