//! The user's own state, after a lost disk.

use tidewater_core::{GroupId, api::Standing, codec, settings_backup::Deposit, wire::Frame};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{organised, reference_link, secs, settled_on, tap};

/// A group that all of its members have accepted. The last node is a stranger.
fn accepted(seed: u64, members: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) =
        settled_on(Script::start_with(seed, members + 1, reference_link()), members);
    (0..members).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.run_for(secs(5));
    (mesh, group)
}

fn set_blocked(mesh: &mut Script, whom: NodeIndex, is_blocked: bool) {
    let person = mesh.person(whom);
    mesh.call(1, |node, now| node.set_blocked(now, person, is_blocked));
    mesh.run_for(secs(5));
}

fn invite_node_1(mesh: &mut Script, by: NodeIndex) -> GroupId {
    let group = mesh.command(by, |node, now| node.create_group(now, "Another"));
    mesh.add(by, group, 1);
    mesh.run_for(secs(10));
    group
}

fn blocks(mesh: &Script) -> usize {
    mesh.node(1).unwrap().0.blocked().len()
}

fn read_all(mesh: &mut Script) {
    mesh.call(1, |node, now| {
        let events = node.events_after(0, usize::MAX).unwrap();
        node.note_read(now, &Vec::from_iter(events.iter().rev().take(50).map(|it| it.cursor)));
    });
}

#[test]
fn what_was_accepted_blocked_and_deleted_outlasts_a_wipe_and_a_restore() {
    let seeds = (1..=12).zip([NodeFault::Wipe, NodeFault::Restore].into_iter().cycle());
    // On these, the air passes for congested while the user decides.
    for (seed, fault) in seeds.chain([160, 166].map(|it| (it, NodeFault::Wipe))) {
        let (mut mesh, group) = accepted(seed, 5);
        let left = invite_node_1(&mut mesh, 2);
        mesh.send(2, left, "old");
        mesh.inflict(1, NodeFault::Backup);
        mesh.run_for(secs(5));
        mesh.remove(1, left, 1);
        mesh.run_for(secs(5));
        mesh.command(1, |node, now| node.delete(now, left));
        set_blocked(&mut mesh, 5, true);
        mesh.restart(1, fault);
        mesh.run_for(secs(120));
        let pests = invite_node_1(&mut mesh, 5);
        assert!(!mesh.group(1, group).unwrap().is_request, "seed {seed}");
        assert_eq!(
            (blocks(&mesh), mesh.group(1, left), mesh.group(1, pests)),
            (1, None, None),
            "seed {seed}"
        );
    }
}

#[test]
fn a_wiped_reader_gets_its_messages_back_and_knows_which_it_had_read() {
    let (mut mesh, group) = accepted(1, 3);
    mesh.send(0, group, "read");
    mesh.run_for(secs(5));
    read_all(&mut mesh);
    mesh.send(0, group, "unread");
    mesh.run_for(secs(610));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(60));
    let (_, marks) = mesh.node(1).unwrap().0.read_marks(None).unwrap();
    let mark = marks[0].1[&codec::prefix::<6>(&mesh.person(0).0)];
    let events = mesh.events(1, group);
    let unread = events
        .iter()
        .filter_map(|it| it.message())
        .filter(|it| (it.steady_unix_s, it.clock) > mark);
    assert_eq!(Vec::from_iter(unread.map(|it| &*it.content.text)), ["unread"]);
    assert_eq!(mesh.inbox(1, group), ["read", "unread"]);
}

/// Node 2 has the copy with the block, and the others that which lifts it.
#[test]
fn a_backup_holders_old_copy_gives_up_no_seat_and_is_overruled_by_a_newer_whichever_comes_first() {
    for first in [[1, 2, 4], [0, 1, 4]] {
        let (mut mesh, group) = accepted(1, 4);
        set_blocked(&mut mesh, 4, true);
        mesh.inflict(2, NodeFault::Kill);
        set_blocked(&mut mesh, 4, false);
        let theirs = invite_node_1(&mut mesh, 4);
        mesh.partition([NodeSet::from(first), (0..5).filter(|it| !first.contains(it)).collect()]);
        mesh.restart(1, NodeFault::Wipe);
        mesh.inflict(2, NodeFault::Start);
        mesh.run_for(secs(120));
        mesh.command(1, |node, now| node.pass_over_all(now, group));
        mesh.run_for(secs(120));
        assert_eq!(blocks(&mesh), usize::from(first.contains(&2)));
        mesh.heal();
        mesh.run_for(secs(120));
        assert_eq!((blocks(&mesh), mesh.standing(1, theirs)), (0, Some(Standing::Member)));
    }
}

#[test]
fn a_backup_holder_who_has_lost_its_disk_is_given_another_copy() {
    let (mut mesh, group) = accepted(1, 2);
    set_blocked(&mut mesh, 2, true);
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(60));
    mesh.command(0, |node, now| node.accept(now, group));
    mesh.run_for(secs(700));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(60));
    assert_eq!(blocks(&mesh), 1);
}

#[test]
fn a_user_who_reads_all_day_sends_few_copies_and_an_idle_one_none_and_they_name_nobody() {
    let (mut mesh, group) = accepted(1, 12);
    set_blocked(&mut mesh, 12, true);
    let taps = Vec::from_iter((0..12).map(|node| tap(&mut mesh, node)));
    let copies = || {
        let frames = taps.iter().flat_map(|it| it.try_iter()).filter_map(|it| codec::decode(&it));
        Vec::from_iter(frames.filter_map(|it| match it {
            Frame::SettingsBackup(_, Deposit::Keep(copy)) => Some(copy.to_vec()),
            _ => None,
        }))
    };
    for turn in 0..120 {
        mesh.send(turn % 12, group, "status");
        mesh.run_for(secs(30));
        read_all(&mut mesh);
    }
    mesh.run_for(secs(700));
    let sent = copies();
    assert!((15..=24).contains(&sent.len()), "{} copies", sent.len());
    let bytes = sent.concat();
    assert!(bytes.len() < 2 * 3600, "{} bytes", bytes.len());
    assert!(!bytes.windows(20).any(|it| it == group.0 || it == &mesh.person(12).0[..20]));
    mesh.run_for(secs(3600));
    assert_eq!(copies().len(), 0);
}

#[test]
fn a_wiped_node_has_its_certificate_from_its_papers_and_does_not_replace_them_with_emptier_ones() {
    let (mut mesh, group) = organised(4, 4);
    mesh.keep_papers(1);
    mesh.partition([NodeSet::from([1]), [0, 2, 3].into()]);
    mesh.inflict(1, NodeFault::Wipe);
    mesh.restart(1, NodeFault::Move);
    mesh.run_for(secs(600));
    mesh.restart(1, NodeFault::Kill);
    let node = mesh.node(1).unwrap().0;
    assert!(node.organisation().unwrap().verified.is_some() && node.papers().is_none());
    mesh.run_for(secs(600));
    mesh.heal();
    mesh.wait_for(secs(300), |it| {
        it.agree(group, 0..4) && it.node(1).unwrap().0.papers().is_some()
    });
}

#[test]
fn a_node_keeps_no_copies_for_strangers_and_only_so_many_for_colleagues() {
    let mut mesh = Script::start(72);
    let copies = |mesh: &Script| {
        mesh.disk(1)
            .rows()
            .iter()
            .filter(|it| it.0[0] == 71 && it.0[21..].starts_with(b"copy"))
            .count()
    };
    let mut counts = Vec::new();
    invite_node_1(&mut mesh, 0);
    for guests in [0..0, 2..72] {
        for guest in guests {
            let group = mesh.command(1, |node, now| node.create_group(now, "Two"));
            mesh.add(1, group, guest);
            mesh.run_for(secs(1));
            mesh.command(guest, |node, now| node.accept(now, group));
        }
        mesh.run_for(secs(if counts.is_empty() { 700 } else { 30 }));
        counts.push(copies(&mesh));
    }
    assert_eq!(counts, [0, 64]);
}

#[test]
fn a_settings_backup_that_has_had_to_be_abridged_still_comes_back() {
    let (mut mesh, _) = accepted(1, 5);
    for count in 0..600u32 {
        let pest = tidewater_core::PersonId(codec::hash("pest", &count));
        mesh.call(1, |node, now| node.set_blocked(now, pest, true));
    }
    mesh.run_for(secs(120));
    mesh.restart(1, NodeFault::Wipe);
    mesh.wait_for(secs(120), |mesh| blocks(mesh) > 300);
}

#[test]
fn a_wiped_node_gets_back_more_groups_than_may_be_requests_at_once() {
    let mut mesh = Script::start(2);
    for _ in 0..230 {
        let group = mesh.create_group(0..2);
        mesh.command(1, |node, now| node.accept(now, group));
    }
    mesh.run_for(secs(3600));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(60));
    assert_eq!(mesh.node(1).unwrap().0.groups().len(), 230);
}

#[test]
fn a_wiped_node_that_has_moved_gets_back_every_group_in_its_papers() {
    let mut mesh = Script::start(9);
    let groups = Vec::from_iter((1..9).map(|other| mesh.create_group([0, other])));
    mesh.run_for(secs(30));
    mesh.keep_papers(0);
    mesh.inflict(0, NodeFault::Wipe);
    mesh.restart(0, NodeFault::Move);
    mesh.wait_for(secs(120), |mesh| groups.iter().all(|&it| mesh.group(0, it).is_some()));
}

/// Node 1 marks three entries and takes one mark off, and then loses its disk.
fn assert_marks_outlast(fault: NodeFault, keep_s: Option<u64>) {
    let (mut mesh, group) = accepted(1, 5);
    keep_s.inspect(|_| crate::expiry::keep(&mut mesh, 0, group, keep_s));
    let entries = ["one", "two", "three"].map(|text| mesh.send(0, group, text));
    for (at, is_marked) in [(0, true), (1, true), (2, true), (0, false)] {
        mesh.command(1, |node, _| node.mark(group, entries[at], is_marked));
        mesh.run_for(secs(120));
        (at == 1).then(|| mesh.inflict(1, NodeFault::Backup));
    }
    mesh.restart(1, fault);
    mesh.run_for(secs(120));
    let marked = mesh.node(1).unwrap().0.marked(group);
    assert_eq!(marked, [entries[1], entries[2]].into(), "the marks are not as they were");
}

#[test]
fn the_marks_for_the_activity_log_outlast_a_wipe_and_a_restore() {
    assert_marks_outlast(NodeFault::Wipe, None);
    assert_marks_outlast(NodeFault::Restore, None);
}

#[test]
fn marks_outlast_a_wipe_in_a_group_whose_messages_expire() {
    assert_marks_outlast(NodeFault::Wipe, Some(86_400));
}

#[test]
fn the_retry_key_of_a_choice_outlasts_a_wipe() {
    let (mut mesh, group) = accepted(1, 5);
    let rename = |mesh: &mut Script, key, name: &str| {
        mesh.command(1, |node, now| node.once(Some(key), &name, |it| it.rename(now, group, name)));
        mesh.run_for(secs(120));
    };
    rename(&mut mesh, "first", "River");
    rename(&mut mesh, "second", "Bridge");
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(120));
    rename(&mut mesh, "first", "River");
    assert_eq!(mesh.group(0, group).unwrap().name, "Bridge", "it is done twice");
    rename(&mut mesh, "third", "River");
    assert_eq!(mesh.group(0, group).unwrap().name, "River");
}

/// The retry comes once the group is back, or just after a restore.
#[test_case::test_matrix([(NodeFault::Wipe, 120), (NodeFault::Restore, 0)])]
fn the_retry_key_of_a_removal_outlasts_the_disk((loss, after_s): (NodeFault, u64)) {
    let (mut mesh, group) = accepted(1, 5);
    let person = mesh.person(4);
    let remove = |mesh: &mut Script, key| {
        let id = mesh
            .command(1, |node, now| node.once(Some(key), &(), |it| it.remove(now, group, person)));
        mesh.run_for(secs(120));
        assert_eq!(mesh.update(1, group, id), tidewater_core::api::UpdateState::Applied);
        id
    };
    mesh.inflict(1, NodeFault::Backup);
    let first = remove(&mut mesh, "key");
    mesh.add(0, group, 4);
    mesh.restart(1, loss);
    mesh.run_for(secs(after_s));
    let members = |mesh: &Script| mesh.group(0, group).unwrap().members.len();
    assert_eq!(members(&mesh), 5);
    assert_eq!(remove(&mut mesh, "key"), first);
    assert_eq!(members(&mesh), 5, "it is done twice");
    remove(&mut mesh, "another");
    assert_eq!(members(&mesh), 4);
}

#[test_case::test_matrix([NodeFault::Wipe, NodeFault::Restore])]
fn the_retry_key_of_a_join_outlasts_the_disk(loss: NodeFault) {
    retry_a_join(loss, 120);
}

#[test]
#[should_panic(expected = "it is not called applied")]
fn known_issue_a_join_that_is_retried_before_the_ledger_is_back_is_recognised() {
    retry_a_join(NodeFault::Restore, 0);
}

fn retry_a_join(loss: NodeFault, after_s: u64) {
    let (mut mesh, group) = accepted(1, 5);
    let cards = [mesh.card(4)];
    let add = |mesh: &mut Script, key| {
        let ids =
            mesh.command(1, |node, now| node.once(Some(key), &(), |it| it.add(now, group, &cards)));
        mesh.run_for(secs(120));
        let state = mesh.update(1, group, ids[0]);
        assert_eq!(state, tidewater_core::api::UpdateState::Applied, "it is not called applied");
        ids
    };
    let remove = |mesh: &mut Script| (mesh.remove(0, group, 4), mesh.run_for(secs(10)));
    remove(&mut mesh);
    mesh.inflict(1, NodeFault::Backup);
    let first = add(&mut mesh, "key");
    remove(&mut mesh);
    mesh.restart(1, loss);
    mesh.run_for(secs(after_s));
    let again = add(&mut mesh, "key");
    assert_eq!(mesh.group(0, group).unwrap().members.len(), 4, "it is done twice");
    assert_eq!(again, first);
    add(&mut mesh, "another");
    assert_eq!(mesh.group(0, group).unwrap().members.len(), 5);
}

#[test]
fn the_retry_key_of_a_founding_outlasts_a_wipe() {
    let (mut mesh, _) = accepted(1, 5);
    let found = |mesh: &mut Script| {
        mesh.command(1, |node, now| node.once(Some("key"), &(), |it| it.create_group(now, "Ford")))
    };
    let first = found(&mut mesh);
    mesh.add(1, first, 0);
    mesh.run_for(secs(120));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(120));
    assert_eq!(found(&mut mesh), first, "it is done twice");
}

#[test]
fn an_officers_list_of_those_whom_it_has_enrolled_outlasts_a_wipe() {
    let mut mesh = Script::start_with(1, 5, crate::reference_link());
    mesh.enrol(0..4, [1]);
    let (mut mesh, group) = crate::settled_on(mesh, 4);
    (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    let (card, ana) = (mesh.card(4), mesh.person(4));
    mesh.command(1, |node, now| node.certify(now, &card, ("Ana", "Medic"), None));
    mesh.run_for(secs(120));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(120));
    let (officer, _) = mesh.node(1).unwrap();
    let listed = officer.colleagues().into_iter().find(|it| it.id == ana);
    assert_eq!(listed.map(|it| [it.name, it.role]), Some(["Ana".into(), "Medic".into()]));
    assert!(officer.has_heard_of(ana));
}

#[test]
fn what_a_returner_had_deleted_goes_from_a_backup_that_still_has_it() {
    let (mut mesh, group) = accepted(1, 5);
    crate::save(&mut mesh, 0, group, "old order");
    crate::save(&mut mesh, 1, group, "old answer");
    mesh.run_for(secs(5));
    mesh.inflict(1, NodeFault::Backup);
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.run_for(secs(60));
    mesh.add(0, group, 1);
    mesh.run_for(secs(10));
    mesh.command(1, |node, now| node.accept(now, group));
    crate::save(&mut mesh, 0, group, "new order");
    mesh.run_for(secs(60));
    mesh.restart(1, NodeFault::Restore);
    mesh.run_for(secs(120));
    let (node, _) = mesh.node(1).unwrap();
    let events = node.events_after(0, 1000).unwrap().into_iter().filter(|it| !node.hides(it));
    let texts = events.filter_map(|it| Some(it.what.message()?.content.text.clone()));
    assert_eq!(Vec::from_iter(texts), ["new order"]);
}

/// Node 1 has deleted the group, and is back in it.
fn returned_after_a_deletion() -> (Script, GroupId) {
    let (mut mesh, group) = accepted(1, 5);
    crate::save(&mut mesh, 0, group, "old order");
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.run_for(secs(60));
    mesh.add(0, group, 1);
    mesh.run_for(secs(10));
    mesh.command(1, |node, now| node.accept(now, group));
    crate::save(&mut mesh, 0, group, "new order");
    mesh.run_for(secs(60));
    (mesh, group)
}

#[test]
fn a_wiped_returner_is_not_shown_what_it_had_deleted_and_is_shown_the_rest() {
    let (mut mesh, group) = returned_after_a_deletion();
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(120));
    assert_eq!(mesh.inbox(1, group), ["new order"]);
}

/// One of the four others is no backup holder.
#[test]
#[should_panic(expected = "what it had deleted is shown")]
fn known_issue_a_wiped_returner_that_reaches_no_backup_holder_is_shown_only_the_rest() {
    for member in [0, 2, 3, 4] {
        let (mut mesh, group) = returned_after_a_deletion();
        let others = (0..6).filter(|&it| it != 1 && it != member);
        mesh.partition([[1, member].into(), tidewater_drill::scenario::NodeSet::from_iter(others)]);
        mesh.restart(1, NodeFault::Wipe);
        mesh.send(member, group, "anyone there?");
        mesh.run_for(secs(120));
        assert!(!crate::has(&mesh, 1, group, "old order"), "what it had deleted is shown");
        assert!(crate::has(&mesh, 1, group, "new order"), "the rest is not shown");
    }
}
