//! The seam's rules, in the README of `tidewater-wire`, that no other test would miss.
//!
//! These use only a node's commands, its disk and the links, so they hold any network layer to the same.

use tidewater_core::{
    GroupId, MessageId,
    api::{Content, DeliveryState},
    codec, forensics,
    ledger::update::Action,
    wire::{Frame, Talk},
};
use tidewater_drill::{
    NodeIndex,
    director::Runner,
    link::{Layout, LinkFault},
    scenario::{Between, LinkKeys, NodeFault, NodeSet},
    sim::{Hardware, Mesh, Script},
};

use crate::{has, ms, numbered, organised, quick_link, secs, settled, settled_on, tap};

const SECRET: &str = "not for 2";
const SEEDS: std::ops::Range<u64> = 1..7;

fn seeded(seed: u64, nodes: NodeIndex, members: NodeIndex) -> (Script, GroupId) {
    settled_on(Script::start_with(seed, nodes, quick_link()), members)
}

fn between(a: impl Into<NodeSet>, b: impl Into<NodeSet>) -> Between {
    Between { a: a.into(), b: b.into(), ..Between::default() }
}

fn cut(a: impl Into<NodeSet>, b: impl Into<NodeSet>) -> Between {
    Between { cut: Some(true), ..between(a, b) }
}

fn is_waiting(mesh: &Script, group: GroupId, message: MessageId) -> bool {
    matches!(mesh.delivery(0, group, message).state, DeliveryState::Waiting(_))
}

/// Of six members, node 0 removes node 2 and is put back as an image that nothing gives away. Only
/// node 1 has the removal, and it is cut off.
fn forget_a_removal(mesh: &mut Script, group: GroupId) {
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..2, 2..6]);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(5));
    mesh.restore_image(0);
    mesh.partition([NodeSet::from([0, 2, 3, 4, 5]), [1].into()]);
}

fn start_and_write(mesh: &mut Script, group: GroupId) {
    mesh.inflict(0, NodeFault::Start);
    mesh.send(0, group, SECRET);
}

#[track_caller]
fn assert_is_kept_from_the_removed(mesh: &mut Script, group: GroupId, seed: u64) {
    mesh.wait_for(secs(120), |mesh| has(mesh, 3, group, SECRET));
    mesh.run_for(secs(10));
    assert!(!has(mesh, 2, group, SECRET), "seed {seed}: the removed member has read it");
}

/// Rule 8: the listening is given every member.
#[test]
fn a_start_hears_a_far_witness_whom_all_the_others_miss() {
    for seed in SEEDS {
        let (mut mesh, group) = seeded(seed, 6, 6);
        forget_a_removal(&mut mesh, group);
        let far = Between { delay_ms: Some(1500.0), ..between([0], [1]) };
        mesh.change_links(&LinkFault::Rewire(vec![cut([1], 2..6), far]));
        mesh.run_for(secs(10));
        mesh.heal();
        start_and_write(&mut mesh, group);
        assert_is_kept_from_the_removed(&mut mesh, group, seed);
    }
}

/// Rule 8: hearsay is no try. The witness is back after six round trips.
#[test]
fn a_start_in_a_small_group_takes_nobodys_word_that_a_witness_is_down() {
    for seed in SEEDS {
        let (mut mesh, group) = seeded(seed, 6, 6);
        forget_a_removal(&mut mesh, group);
        mesh.set_link(LinkKeys { delay_ms: Some(600.0), ..quick_link() });
        mesh.run_for(secs(30));
        start_and_write(&mut mesh, group);
        mesh.run_for(ms(7200));
        mesh.heal();
        assert_is_kept_from_the_removed(&mut mesh, group, seed);
    }
}

/// Two echoes of the witness, each followed by silence, once passed for a stranger at its address.
/// On a sound link a start waits four seconds for a member who is silent.
#[test]
fn an_image_waits_as_long_for_a_lossy_witness_as_for_a_silent_one() {
    for seed in 1..=60 {
        let (mut mesh, group) = seeded(seed, 6, 6);
        forget_a_removal(&mut mesh, group);
        let lossy = Between { loss: Some(0.6), ..between([0], [1]) };
        mesh.change_links(&LinkFault::Rewire(vec![cut([1], 2..6), lossy]));
        mesh.heal();
        start_and_write(&mut mesh, group);
        mesh.run_for(ms(3500));
        assert!(!has(&mesh, 2, group, SECRET), "seed {seed}: it was sealed too soon");
    }
}

/// Rule 9. On a quiet link the witness would be given up after four seconds.
#[test]
fn a_start_gives_up_no_witness_while_queues_stand() {
    for seed in SEEDS {
        let (mut mesh, group) = seeded(seed, 6, 6);
        let busy = mesh.create_group([0, 3, 4, 5]);
        mesh.run_for(secs(5));
        forget_a_removal(&mut mesh, group);
        start_and_write(&mut mesh, group);
        mesh.run_for(ms(300));
        mesh.set_link(LinkKeys {
            node_kbit_s: Some(128.0),
            queue_ms: Some(3000.0),
            ..quick_link()
        });
        for turn in 0..100 {
            for node in [0, 3, 4, 5] {
                let content = Content { text: numbered(turn, 1000), ..Content::default() };
                mesh.call(node, |node, now| node.send(now, busy, content, None).ok());
            }
            mesh.run_for(ms(100));
        }
        mesh.set_link(LinkKeys { node_kbit_s: Some(100_000.0), ..quick_link() });
        mesh.heal();
        assert_is_kept_from_the_removed(&mut mesh, group, seed);
    }
}

/// Rule 10. The holder has said what it holds, and then only the shortest datagrams get through.
#[test]
fn an_image_waits_over_a_minute_for_a_holder_of_its_messages_on_a_bad_link() {
    let is_answer = |bytes: Vec<u8>| matches!(codec::decode(&bytes), Some(Frame::Talk(_, Talk::Hello(it))) if !it.yours.is_empty());
    for seed in SEEDS {
        let (mut mesh, group) = seeded(seed, 2, 2);
        mesh.inflict(0, NodeFault::Backup);
        mesh.send(0, group, "earlier");
        mesh.run_for(secs(5));
        mesh.restore_image(0);
        mesh.inflict(0, NodeFault::Start);
        let (frames, later) = (tap(&mut mesh, 0), mesh.send(0, group, "later"));
        mesh.wait_for(secs(3), |_| frames.try_iter().any(is_answer));
        let (delay_ms, loss) = (Some(400.0), Some(0.3));
        mesh.set_link(LinkKeys { delay_ms, loss, mtu: Some(100), ..quick_link() });
        mesh.run_for(secs(70));
        assert!(is_waiting(&mesh, group, later), "seed {seed}: it was sealed too soon");
        mesh.set_link(LinkKeys { loss: Some(0.0), mtu: Some(1200), ..quick_link() });
        mesh.wait_for(secs(60), |mesh| mesh.inbox(1, group) == ["earlier", "later"]);
    }
}

/// Rule 11, for sealing. The one witness has joined since the image, and its ledger takes five seconds
/// of the link. That is longer than a start waits for the silent, and well within its limit of twenty.
#[test]
fn a_start_seals_nothing_while_the_ledger_of_a_witness_whom_its_disk_does_not_name_is_coming() {
    start_while_a_ledger_is_coming(180);
}

#[test]
fn an_image_seals_nothing_while_a_ledger_takes_over_twenty_seconds_to_come() {
    start_while_a_ledger_is_coming(1000);
}

fn start_while_a_ledger_is_coming(updates: usize) {
    for seed in SEEDS {
        let thin = Between { shared_kbit_s: Some(64.0), ..between([0], [4]) };
        let (mut mesh, group) =
            settled_on(Script::start_between(seed, 5, quick_link(), &[thin]), 4);
        mesh.inflict(0, NodeFault::Backup);
        mesh.partition([NodeSet::from([0, 1, 4]), [2, 3].into()]);
        mesh.add(1, group, 4);
        mesh.remove(0, group, 2);
        mesh.run_for(secs(5));
        mesh.restore_image(0);
        for count in 0..updates {
            mesh.command(1, |node, now| node.rename(now, group, &numbered(count, 60)));
        }
        mesh.run_for(secs(5));
        mesh.inflict(1, NodeFault::Kill);
        mesh.partition([2..4, 4..5]);
        start_and_write(&mut mesh, group);
        mesh.restart(4, NodeFault::Kill);
        mesh.run_for(secs(30));
        mesh.inflict(1, NodeFault::Start);
        mesh.heal();
        assert_is_kept_from_the_removed(&mut mesh, group, seed);
    }
}

/// Rule 13.
#[test]
fn an_old_message_passes_between_two_readers_who_hear_only_members_who_joined_after_it() {
    for seed in 1..9 {
        let (mut mesh, group) = seeded(seed, 8, 3);
        mesh.partition([0..2, 2..8]);
        mesh.send(0, group, "old");
        mesh.run_for(secs(3));
        let cards = Vec::from_iter((3..8).map(|node| mesh.card(node)));
        mesh.command(2, |node, now| node.add(now, group, &cards));
        mesh.run_for(secs(60));
        mesh.inflict(0, NodeFault::Destroy);
        mesh.change_links(&LinkFault::Rewire(vec![cut([1], [2])]));
        mesh.heal();
        mesh.run_for(secs(60));
        assert!(has(&mesh, 2, group, "old"), "seed {seed}");
    }
}

/// Rule 13. The two readers are at the ends of two valleys, and all between them have joined since.
#[test]
fn an_old_message_passes_between_two_readers_whose_places_are_joined_only_by_newcomers() {
    let up = "{ kbit_s = 2000, delay_ms = 10 }";
    for seed in 1..4 {
        let scenario = format!(
            "seed = {seed}\nnodes = 45\nduration_s = 1\nlink = {{ delay_ms = 2 }}\ncells = [
            {{ name = 'base', nodes = '3..11' }},
            {{ name = 'east', nodes = '11..20', parent = 'base', uplink = {up} }},
            {{ name = 'west', nodes = '20..29', parent = 'base', uplink = {up} }},
            {{ name = 'ford', nodes = '0,1,29..37', parent = 'east', uplink = {up} }},
            {{ name = 'pass', nodes = '2,37..45', parent = 'west', uplink = {up} }}]"
        );
        let mesh = Mesh::new(Layout::of(&scenario.parse().unwrap()), Hardware::FAST);
        let (mut mesh, group) = settled_on(Script::on(mesh), 3);
        mesh.partition([0..1, 1..45]);
        mesh.send(0, group, "old");
        let cards = Vec::from_iter((3..45).map(|node| mesh.card(node)));
        mesh.command(1, |node, now| node.add(now, group, &cards));
        mesh.run_for(secs(60));
        // The author is back just long enough for its neighbour to fetch the message.
        mesh.change_links(&LinkFault::Rewire(vec![cut([0], 2..45)]));
        mesh.heal();
        mesh.wait_for(secs(60), |mesh| has(mesh, 1, group, "old"));
        mesh.inflict(0, NodeFault::Destroy);
        assert!(!has(&mesh, 2, group, "old"));
        mesh.run_for(secs(30));
        assert!(has(&mesh, 2, group, "old"), "seed {seed}");
    }
}

/// Rule 13. The same within one place.
#[test]
fn an_old_message_passes_between_two_readers_among_newcomers_though_its_author_dies() {
    for seed in 1..=12 {
        let (mut mesh, group) = seeded(seed, 45, 3);
        mesh.partition([0..1, 1..45]);
        mesh.send(0, group, "old");
        let cards = Vec::from_iter((3..45).map(|node| mesh.card(node)));
        mesh.command(1, |node, now| node.add(now, group, &cards));
        mesh.run_for(secs(60));
        mesh.change_links(&LinkFault::Rewire(vec![cut([0], 2..45)]));
        mesh.heal();
        mesh.wait_for(secs(120), |mesh| has(mesh, 1, group, "old"));
        mesh.inflict(0, NodeFault::Destroy);
        mesh.run_for(secs(30));
        assert!(has(&mesh, 2, group, "old"), "the other reader lacks it, on seed {seed}");
    }
}

/// K74. In a large group nobody looks again at a guest who has been told.
#[test]
fn a_guest_who_is_cut_off_just_after_its_invitation_joins_ten_seconds_after_the_heal() {
    let scenario = "nodes = 39\nduration_s = 1\nlink = { delay_ms = 5 }\ncells = [
        { name = 'base', nodes = '0..38' },
        { name = 'ford', nodes = '38', parent = 'base', uplink = { kbit_s = 8000, delay_ms = 10 } }]";
    let mut cut_in_time = 0;
    for (inviter, after_ms) in [(0, 100), (3, 150), (7, 200), (11, 300), (20, 400), (30, 500)] {
        let mesh = Mesh::new(Layout::of(&scenario.parse().unwrap()), Hardware::FAST);
        let (mut mesh, group) = settled_on(Script::on(mesh), 38);
        mesh.run_for(secs(10));
        mesh.add(inviter, group, 38);
        mesh.run_for(secs(after_ms) / 1000);
        mesh.partition([0..38, 38..39]);
        mesh.run_for(secs(12));
        cut_in_time += usize::from(mesh.group(38, group).is_none());
        mesh.heal();
        mesh.wait_for(secs(10), |mesh| mesh.agree(group, 0..39));
    }
    assert!(cut_in_time > 0, "every cut came too late");
}

/// Rule 15.
#[test]
fn a_ledger_that_would_have_been_summarised_is_left_as_it_is_in_a_split() {
    for is_split in [false, true] {
        let (mut mesh, group) = settled(6, 6);
        is_split.then(|| mesh.partition([0..3, 3..6]));
        mesh.send(0, group, "who is there?");
        mesh.run_for(secs(30));
        for count in 0..120 {
            mesh.command(count % 3, |node, now| node.rename(now, group, &count.to_string()));
            mesh.run_for(secs(1));
        }
        let ledger = forensics::ledger(mesh.disk(0), group);
        let is_summarised = ledger.updates().any(|it| matches!(it.action, Action::Summary(_)));
        assert_eq!(is_summarised, !is_split);
    }
}

/// Rule 17. The lost device is owed a message, and members who start would ask it for theirs.
#[test]
fn a_revoked_key_is_sent_nothing_but_bulletins() {
    let (mut mesh, group) = organised(6, 5);
    mesh.inflict(3, NodeFault::Kill);
    mesh.send(0, group, "before");
    mesh.run_for(secs(60));
    mesh.revoke(5, 3, 0);
    mesh.run_for(secs(60));
    mesh.inflict(3, NodeFault::Start);
    let frames = tap(&mut mesh, 3);
    mesh.send(0, group, "after");
    mesh.restart(1, NodeFault::Kill);
    mesh.run_for(secs(120));
    let frames = Vec::from_iter(frames.try_iter().filter_map(|it| codec::decode::<Frame>(&it)));
    assert!(
        !frames.is_empty() && frames.iter().all(|it| matches!(it, Frame::Bulletin(_))),
        "{frames:?}"
    );
}

/// Rule 18. A datagram that was lost on its way is handed in later.
#[test]
fn what_was_sealed_for_a_session_before_a_refresh_no_longer_opens_after_it() {
    for is_refreshed in [false, true] {
        let (mut mesh, group) = settled(2, 2);
        mesh.tap();
        mesh.partition([0..1, 1..2]);
        mesh.send(1, group, &numbered(0, 300));
        mesh.run_for(ms(50));
        let kept = mesh.take_tapped().into_iter().find(|it| it.from == 1 && it.bytes.len() > 300);
        mesh.heal();
        mesh.run_for(secs(5));
        is_refreshed.then(|| mesh.refresh(0, group));
        for _ in 0..3 {
            mesh.send(0, group, "chat");
            mesh.run_for(secs(10));
        }
        let opened = |mesh: &Script| mesh.node(0).unwrap().0.stats().datagrams_received;
        let (before, from) = (opened(&mesh), mesh.address(1));
        mesh.inject(from, 0, kept.unwrap().bytes);
        assert_eq!(opened(&mesh) - before, u64::from(!is_refreshed));
    }
}

/// Rule 20. Each side has what the other's epoch lacks, so any of the sixteen could commit.
#[test]
fn members_take_turns_to_commit_after_a_heal_on_long_links() {
    let commits = |mesh: &Script| -> u64 {
        (0..16).map(|node| mesh.node(node).unwrap().0.stats().commits_made).sum()
    };
    let mut made = 0;
    for seed in SEEDS {
        let link = LinkKeys { delay_ms: Some(400.0), ..quick_link() };
        let (mut mesh, group) = settled_on(Script::start_with(seed, 16, link), 16);
        mesh.run_for(secs(20));
        mesh.partition([0..8, 8..16]);
        [0, 8].into_iter().for_each(|node| _ = mesh.remove(node, group, node + 1));
        mesh.run_for(secs(30));
        let before = commits(&mesh);
        mesh.heal();
        mesh.converge(group, (0..16).filter(|node| node % 8 != 1).collect::<NodeSet>());
        made += commits(&mesh) - before;
    }
    assert!(made <= 3 * SEEDS.count() as u64, "{made} commits");
}
