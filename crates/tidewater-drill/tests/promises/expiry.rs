//! Groups that keep their messages only for a time.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    GroupId, MessageId, Now,
    api::{Content, DeliveryState, Error, Expired, Happening, Keeping},
    codec, forensics,
    ledger::settings::Setting,
    wire::Frame,
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{has, ms, reference_link, save, secs, settled, settled_on};

pub const KEEP_S: u64 = 800;
/// When a shelf is erased, counted from its first message.
pub const LIFE_S: u64 = KEEP_S * 5 / 4;
/// That, and the wait between two looks.
pub const GONE_S: u64 = LIFE_S + 30;
const YEAR_S: f64 = 365.0 * 24.0 * 3600.0;

pub fn keep(mesh: &mut Script, by: NodeIndex, group: GroupId, keep_s: Option<u64>) {
    let setting = Setting::Keep(keep_s.map(|it| it as u32));
    mesh.command(by, |node, now| node.set(now, group, setting));
    mesh.run_for(secs(5));
}

pub fn expiring(members: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled(members, members);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    (mesh, group)
}

/// Every text that a node's log still gives, in any way.
fn texts(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<String> {
    let events = mesh.events(node, group);
    let mut texts: Vec<_> =
        events.iter().filter_map(|it| Some(it.message()?.content.text.clone())).collect();
    texts.sort();
    texts.dedup();
    texts
}

fn expiries(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<Expired> {
    let expired = |what| if let Happening::Expired(it) = what { Some(it) } else { None };
    mesh.events(node, group).into_iter().filter_map(expired).collect()
}

/// Each of these nodes writes every ten seconds.
fn chat(mesh: &mut Script, group: GroupId, writers: &[NodeIndex], seconds: u64) {
    for _ in 0..seconds / 10 {
        writers.iter().for_each(|&writer| _ = mesh.send(writer, group, "chatter"));
        mesh.run_for(secs(10));
    }
}

/// Node 2 writes just after it is cut off, and is back late in the time to keep.
fn is_back_late_with_a_message(has_written_before: bool) {
    let (mut mesh, group) = expiring(3);
    mesh.send(0, group, "secret");
    has_written_before.then(|| mesh.send(2, group, "here"));
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..3]);
    mesh.send(2, group, "noted");
    mesh.run_for(secs(KEEP_S - 100));
    mesh.heal();
    mesh.run_for(secs(100));
    assert!(texts(&mesh, 1, group).contains(&"noted".into()));
    mesh.run_for(secs(GONE_S - KEEP_S));
    (0..2).for_each(|it| assert!(texts(&mesh, it, group).is_empty(), "it is kept beyond its time"));
}

#[test]
fn a_message_that_was_written_in_time_and_comes_late_keeps_no_other_beyond_its_time() {
    is_back_late_with_a_message(true);
}

#[test]
#[should_panic(expected = "it is kept beyond its time")]
fn known_issue_a_silent_members_late_message_keeps_no_other_beyond_its_time() {
    is_back_late_with_a_message(false);
}

/// How many requests for lists of shelves, or for messages, reach four nodes during `act`.
fn requests(mesh: &mut Script, act: impl FnOnce(&mut Script)) -> usize {
    let (tap, frames) = std::sync::mpsc::channel();
    (0..4).for_each(|node| _ = mesh.call(node, |node, _| node.tap_frames(tap.clone())));
    act(mesh);
    let frames = frames.try_iter().filter_map(|bytes| codec::decode::<Frame>(&bytes));
    frames.filter(|frame| ["ask shelves", "ask messages"].contains(&&*format!("{frame:?}"))).count()
}

#[test]
fn a_message_is_kept_for_the_time_that_it_was_written_with_and_everyone_is_told_the_time() {
    let (mut mesh, group) = settled(4, 4);
    mesh.send(1, group, "before");
    keep(&mut mesh, 2, group, Some(KEEP_S));
    let id = mesh.send(1, group, "during");
    mesh.run_for(secs(1));
    keep(&mut mesh, 3, group, None);
    mesh.send(1, group, "later");

    mesh.run_for(secs(KEEP_S));
    (0..4).for_each(|node| assert_eq!(texts(&mesh, node, group), ["before", "during", "later"]));
    assert_eq!(mesh.delivery(1, group, id).state, DeliveryState::Saved);
    let cursor = mesh
        .node(0)
        .unwrap()
        .0
        .events_after(0, usize::MAX)
        .unwrap()
        .into_iter()
        .find(|event| event.what.message().is_some_and(|it| it.id == id))
        .unwrap()
        .cursor;
    mesh.run_for(secs(GONE_S - KEEP_S));

    let told = |keep_s, by| Happening::Keeping(Keeping { keep_s, by: Some(mesh.person(by)) });
    for node in 0..4 {
        assert_eq!(texts(&mesh, node, group), ["before", "later"]);
        assert_eq!(forensics::sealed_messages(mesh.disk(node), group).len(), 2);
        let mut events = mesh.events(node, group);
        events.retain(|what| matches!(what, Happening::Keeping(_)));
        assert_eq!(events, [told(Some(KEEP_S as u32), 2), told(None, 3)]);
    }
    assert!(mesh.node(0).unwrap().0.events_after(cursor, 1).is_ok(), "a client can still resume");
    assert_eq!(mesh.node(1).unwrap().0.delivery(group, id), Err(Error::UnknownMessage));
}

#[test]
fn whoever_begins_at_a_summary_after_the_time_was_lengthened_erases_with_the_rest() {
    let faults = [NodeFault::Kill, NodeFault::Wipe];
    for (fault, later_s) in faults.into_iter().flat_map(|it| [(it, None), (it, Some(24 * 3600))]) {
        let (mut mesh, group) = settled(4, 4);
        mesh.inflict(3, fault);
        keep(&mut mesh, 0, group, Some(KEEP_S));
        mesh.send(0, group, "secret");
        mesh.run_for(secs(1));
        keep(&mut mesh, 0, group, later_s);
        for count in 0..700 {
            mesh.command(0, |node, now| node.rename(now, group, &format!("name {count}")));
            mesh.run_for(ms(50));
        }
        mesh.inflict(3, NodeFault::Start);
        mesh.wait_for(secs(120), |mesh| has(mesh, 3, group, "secret"));
        mesh.run_for(secs(GONE_S));
        assert_eq!(texts(&mesh, 3, group), [""; 0], "{fault:?} {later_s:?}");
    }
}

#[test]
fn too_short_a_time_is_refused() {
    let (mut mesh, group) = settled(1, 1);
    let set =
        |node: &mut tidewater_core::Node, now: Now| node.set(now, group, Setting::Keep(Some(59)));
    assert_eq!(mesh.call(0, set), Some(Err(Error::BadKeep)));
}

#[test]
fn a_disk_all_but_stops_growing() {
    let (mut mesh, group) = expiring(3);
    let mut bytes_after = |seconds| {
        for n in 0..seconds {
            let content = Content { text: "x".repeat(127), ..Content::default() };
            let key = format!("{} {n}", mesh.now());
            mesh.command(n as NodeIndex % 3, |node, now| {
                node.send(now, group, content, Some(&key))
            });
            mesh.run_for(secs(1));
        }
        mesh.disk(0).bytes()
    };
    let (full, later) = (bytes_after(GONE_S), bytes_after(3 * GONE_S));
    assert!(later < full * 5 / 4, "{full} {later}");
}

#[test]
fn members_who_erase_at_different_times_ask_each_other_nothing_and_bring_nothing_back() {
    let (mut mesh, group) = expiring(4);
    mesh.partition([0..3, 3..4]);
    mesh.send(0, group, "early");
    mesh.run_for(secs(KEEP_S / 2));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| texts(mesh, 3, group) == ["early"]);
    mesh.run_for(secs(10));

    let asked = requests(&mut mesh, |mesh| chat(mesh, group, &[0, 3], GONE_S - KEEP_S / 2));
    assert_eq!(asked, 0);
    assert_eq!([texts(&mesh, 0, group).len(), texts(&mesh, 3, group).len()], [1, 2]);
    // Not even to one who has started again, and so compares with everyone.
    mesh.restart(0, NodeFault::Kill);
    chat(&mut mesh, group, &[3], 60);
    assert_eq!(texts(&mesh, 0, group), ["chatter"]);
}

#[test]
fn whoever_has_missed_expired_messages_stops_asking_for_them_and_gets_all_the_rest() {
    for fault in [NodeFault::Kill, NodeFault::Wipe] {
        let (mut mesh, group) = expiring(4);
        mesh.inflict(3, fault);
        mesh.send(0, group, "too early");
        chat(&mut mesh, group, &[0, 1], GONE_S + 200);
        mesh.send(0, group, "in time");
        mesh.inflict(3, NodeFault::Start);
        chat(&mut mesh, group, &[0, 1], 200);
        assert_eq!(texts(&mesh, 3, group), ["chatter", "in time"]);

        assert_eq!(requests(&mut mesh, |mesh| chat(mesh, group, &[0, 1, 3], GONE_S)), 0);
        // A gap that can never be filled does not mark a sender's messages for good.
        mesh.send(0, group, "in its turn");
        mesh.run_for(secs(1));
        assert_eq!(mesh.inbox(3, group).last().unwrap(), "in its turn");

        // What is written off hides no real difference.
        mesh.partition([0..3, 3..4]);
        mesh.send(0, group, "from here");
        mesh.send(3, group, "from there");
        mesh.run_for(secs(200));
        mesh.heal();
        let has =
            |mesh: &Script, node, text: &str| texts(mesh, node, group).contains(&text.to_owned());
        mesh.wait_for(secs(60), |mesh| {
            (0..4).all(|it| has(mesh, it, "from here") && has(mesh, it, "from there"))
        });
    }
}

#[test]
fn one_wrong_clock_erases_nothing_early_anywhere_and_keeps_nothing_late() {
    for (before_s, after_s) in [(0.0, YEAR_S), (-YEAR_S, 0.0), (YEAR_S, 0.0), (-YEAR_S, -YEAR_S)] {
        let (mut mesh, group) = expiring(4);
        mesh.inflict(3, NodeFault::Kill);
        mesh.inflict(0, NodeFault::Clock(before_s));
        mesh.send(0, group, "by the wrong clock");
        mesh.run_for(secs(KEEP_S / 4));
        mesh.send(1, group, "by a right one");
        mesh.run_for(secs(1));
        mesh.inflict(0, NodeFault::Clock(after_s));
        chat(&mut mesh, group, &[0, 1], KEEP_S / 4);
        mesh.restart(0, NodeFault::Kill);
        chat(&mut mesh, group, &[1, 0], KEEP_S / 2 - 60);
        mesh.inflict(3, NodeFault::Start);
        mesh.run_for(secs(50));

        let all = ["by a right one", "by the wrong clock", "chatter"];
        (0..4).for_each(|node| assert_eq!(texts(&mesh, node, group), all, "{before_s} {after_s}"));
        mesh.run_for(secs(GONE_S + 30));
        (0..4).for_each(|node| {
            assert_eq!(texts(&mesh, node, group), [""; 0], "{before_s} {after_s}")
        });
    }
}

#[test]
fn time_switched_off_does_not_count_and_running_time_does() {
    let (mut mesh, group) = expiring(3);
    mesh.send(0, group, "old");
    mesh.run_for(secs(5));
    mesh.inflict(2, NodeFault::Kill);
    mesh.run_for(secs(GONE_S));
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(60));
    assert_eq!(texts(&mesh, 2, group), ["old"]);
    mesh.send(1, group, "new");
    mesh.run_for(secs(30));
    assert_eq!(texts(&mesh, 1, group), ["new"]);
    assert_eq!(texts(&mesh, 2, group), ["new", "old"], "whatever the others' clocks say");
    mesh.run_for(secs(KEEP_S - 95));
    assert_eq!(texts(&mesh, 2, group), ["new", "old"]);
    mesh.run_for(secs(GONE_S - KEEP_S));
    assert_eq!(texts(&mesh, 2, group), ["new"]);
}

#[test]
fn devices_out_of_a_drawer_do_not_write_under_an_epoch_that_the_rest_have_erased() {
    let (mut mesh, group) = expiring(5);
    mesh.inflict(4, NodeFault::Kill);
    mesh.commit(0, group, 1);
    mesh.inflict(3, NodeFault::Kill);
    mesh.send(0, group, "under the epoch that they will find");
    mesh.run_for(secs(GONE_S));
    mesh.partition([0..3, 3..5]);
    for node in [3, 4] {
        mesh.inflict(node, NodeFault::Start);
    }
    mesh.run_for(secs(1));
    mesh.send(3, group, "from 3");
    mesh.send(4, group, "from 4");
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| texts(mesh, 0, group) == ["from 3", "from 4"]);
}

#[test]
fn a_message_that_expires_before_it_has_found_holders_is_not_dropped_in_silence() {
    let (mut mesh, group) = expiring(3);
    mesh.partition([0..1, 1..3]);
    mesh.send(0, group, "into the void");
    mesh.run_for(secs(GONE_S));
    let [gone] = &expiries(&mesh, 0, group)[..] else { panic!("one shelf expires") };
    assert_eq!((gone.messages, gone.unsaved), (1, 1));
}

#[test]
fn the_text_of_an_unsent_message_expires_too() {
    let (mut mesh, group) = expiring(3);
    mesh.inflict(2, NodeFault::Kill);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(5));
    mesh.inflict(2, NodeFault::Start);
    let id = mesh.send(2, group, "never sent");
    mesh.wait_for(secs(120), |mesh| mesh.delivery(2, group, id).state == DeliveryState::Unsent);
    mesh.run_for(secs(KEEP_S / 2));
    mesh.restart(2, NodeFault::PowerLoss);
    mesh.run_for(secs(KEEP_S / 2 - 5));
    assert_eq!(texts(&mesh, 2, group), ["never sent"]);
    mesh.run_for(secs(GONE_S + 30 - KEEP_S));
    assert_eq!(texts(&mesh, 2, group), [""; 0]);
}

#[test]
fn erasing_goes_on_after_a_power_cut_in_the_middle() {
    let (mut mesh, group) = expiring(3);
    for _ in 0..30 {
        (0..50).for_each(|_| _ = mesh.send(0, group, "many"));
        mesh.run_for(secs(1));
    }
    let held = |mesh: &Script| forensics::sealed_messages(mesh.disk(1), group).len();
    mesh.run_for(secs(KEEP_S * 5 / 4 - 40));
    mesh.wait_for(secs(100), |mesh| held(mesh) < 1500);
    mesh.command(1, |node, now| node.refresh(now, group));
    mesh.run_for(secs(1) / 20);
    mesh.inflict(1, NodeFault::PowerLoss);
    assert!((1..1500).contains(&held(&mesh)));
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(10));
    assert_eq!(expiries(&mesh, 1, group).iter().map(|it| it.messages).sum::<u64>(), 1500);
    assert_eq!((held(&mesh), forensics::read_keys(mesh.disk(1), group).len()), (0, 1));
}

#[test]
fn a_power_cut_just_after_a_look_loses_none_of_the_time_that_it_counted() {
    let (mut mesh, group) = expiring(3);
    mesh.send(0, group, "brief");
    let (cuts, between_s) = (8, 26);
    for _ in 0..cuts {
        mesh.run_for(secs(between_s));
        mesh.inflict(1, NodeFault::PowerLoss);
        mesh.inflict(1, NodeFault::Start);
    }
    mesh.run_for(secs(GONE_S - cuts * between_s + cuts));
    assert_eq!(expiries(&mesh, 1, group).len(), 1);
}

/// Node 3 is paused just before a commit reaches it, and writes as soon as it wakes.
fn write_after_a_pause(pause_s: u64) -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = expiring(4);
    mesh.inflict(3, NodeFault::Pause);
    mesh.refresh(0, group);
    mesh.run_for(secs(1));
    mesh.partition([0..3, 3..4]);
    mesh.send(0, group, "old");
    mesh.run_for(secs(pause_s));
    mesh.heal();
    mesh.inflict(3, NodeFault::Resume);
    mesh.run_for(ms(5));
    let id = mesh.send(3, group, "fresh");
    mesh.run_for(secs(20));
    (mesh, group, id)
}

#[test]
fn a_saved_message_from_a_node_that_was_paused_is_kept_for_its_time() {
    let (mut mesh, group, id) = write_after_a_pause(LIFE_S - 40);
    assert_eq!(mesh.delivery(3, group, id).state, DeliveryState::Saved);
    mesh.run_for(secs(60));
    let holders = Vec::from_iter((0..3).filter(|&node| has(&mesh, node, group, "fresh")));
    assert_eq!(holders, [0, 1, 2], "80 s into its {KEEP_S}");
}

#[test]
fn a_message_from_a_node_that_was_paused_for_longer_is_shown() {
    let (mut mesh, group, _) = write_after_a_pause(LIFE_S + 100);
    mesh.run_for(secs(KEEP_S / 2));
    let holders = Vec::from_iter((0..3).filter(|&node| has(&mesh, node, group, "fresh")));
    assert_eq!(holders, [0, 1, 2]);
}

/// Those who are shown what node 3 writes as it wakes, long after it was sent a new time and commits.
fn readers_after_a_pause(before_s: Option<u64>, refreshes: u32) -> Vec<NodeIndex> {
    let (mut mesh, group) = settled(4, 4);
    keep(&mut mesh, 0, group, before_s);
    mesh.inflict(3, NodeFault::Pause);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(KEEP_S as u32))));
    for _ in 0..refreshes {
        mesh.refresh(0, group);
        mesh.run_for(ms(100));
    }
    mesh.run_for(ms(100));
    mesh.partition([0..3, 3..4]);
    mesh.send(0, group, "old");
    mesh.run_for(secs(LIFE_S + 100));
    mesh.heal();
    mesh.inflict(3, NodeFault::Resume);
    mesh.run_for(ms(5));
    mesh.send(3, group, "fresh");
    mesh.run_for(secs(60));
    Vec::from_iter((0..3).filter(|&node| has(&mesh, node, group, "fresh")))
}

#[test]
fn a_message_is_shown_from_a_node_that_wakes_to_a_shorter_time_or_to_several_commits() {
    let times = [None, Some(24 * 3600), Some(KEEP_S)];
    let cases = times.into_iter().flat_map(|before_s| (0..4).map(move |it| (before_s, it)));
    let lost = cases.filter(|&(before_s, it)| readers_after_a_pause(before_s, it) != [0, 1, 2]);
    assert_eq!(Vec::from_iter(lost), []);
}

/// Node 2 has been off since the time was chosen, and is the first whom node 3 hears again.
#[test]
fn a_message_is_shown_from_a_node_that_fetches_the_old_child_of_its_head() {
    let (mut mesh, group) = settled(4, 4);
    mesh.commit(3, group, 1);
    mesh.partition([0..3, 3..4]);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    mesh.inflict(2, NodeFault::Kill);
    mesh.send(0, group, "old");
    mesh.run_for(secs(LIFE_S + 100));
    mesh.partition([0..2, 2..4]);
    mesh.inflict(2, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.agree(group, 2..4));
    mesh.send(3, group, "fresh");
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(60));
    assert!((0..3).all(|node| has(&mesh, node, group, "fresh")));
}

/// Node 2 is the only way between two sites, and sleeps with a new time and commits in its socket.
/// Says whether the first site gets what the second writes when it has woken.
fn crosses_after_a_relay_slept(seed: u64, before_s: Option<u64>, refreshes: u32) -> bool {
    let cut = toml::from_str("a = '0..2'\nb = '3..6'\ncut = true").unwrap();
    let link = tidewater_drill::scenario::LinkKeys { delay_ms: Some(1.0), ..Default::default() };
    let (mut mesh, group) = settled_on(Script::start_between(seed, 6, link, &[cut]), 6);
    keep(&mut mesh, 0, group, before_s);
    chat(&mut mesh, group, &[0, 3], 20);
    mesh.inflict(2, NodeFault::Pause);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(KEEP_S as u32))));
    for _ in 0..refreshes {
        mesh.refresh(0, group);
        mesh.run_for(ms(100));
    }
    mesh.run_for(ms(500));
    mesh.send(0, group, "old");
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..6]);
    mesh.run_for(secs(LIFE_S + 100));
    mesh.inflict(2, NodeFault::Resume);
    mesh.run_for(secs(6));
    let texts = ["from 3", "from 4", "from 5"];
    (3..).zip(texts).for_each(|(writer, text)| _ = mesh.send(writer, group, text));
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.run_for(secs(90));
    texts.iter().all(|text| (0..2).all(|node| has(&mesh, node, group, text)))
}

#[test]
fn messages_are_shown_from_members_to_whom_a_sleeper_passes_old_commits_on() {
    let cases = [None, Some(24 * 3600)].into_iter().flat_map(|before_s| {
        (0..3).flat_map(move |seed| [0, 3].map(|refreshes| (seed, before_s, refreshes)))
    });
    let lost =
        cases.filter(|&(seed, before_s, it)| !crosses_after_a_relay_slept(seed, before_s, it));
    assert_eq!(Vec::from_iter(lost), []);
}

/// The commits of nodes 0 and 1 lie on the way until those have erased the last. Says whether they
/// get what the rest, who have been awake, write then.
fn crosses_after_old_commits(before_s: Option<u64>, refreshes: u32) -> bool {
    let (mut mesh, group) = settled(5, 5);
    keep(&mut mesh, 0, group, before_s);
    mesh.hold(0..2);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(KEEP_S as u32))));
    for _ in 0..refreshes {
        mesh.refresh(0, group);
        mesh.run_for(ms(100));
    }
    mesh.run_for(ms(100));
    mesh.send(0, group, "old");
    mesh.partition([0..2, 2..5]);
    mesh.run_for(secs(LIFE_S + 100));
    mesh.release(0..2);
    mesh.run_for(secs(6));
    let texts = ["from 2", "from 3", "from 4"];
    (2..).zip(texts).for_each(|(writer, text)| _ = mesh.send(writer, group, text));
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.run_for(secs(90));
    texts.iter().all(|text| (0..2).all(|node| has(&mesh, node, group, text)))
}

#[test]
fn messages_are_shown_from_members_who_are_awake_and_are_pushed_old_commits() {
    let times = [None, Some(24 * 3600), Some(KEEP_S)];
    let cases = times.into_iter().flat_map(|before_s| [0, 1, 3, 20].map(|it| (before_s, it)));
    let lost = cases.filter(|&(before_s, it)| !crosses_after_old_commits(before_s, it));
    assert_eq!(Vec::from_iter(lost), []);
}

/// Node 0's commit is let through when node 1 has erased its child, and that child `gap_s` later.
fn crosses_after_two_lots(gap_s: u64) -> bool {
    let (mut mesh, group) = settled(5, 5);
    mesh.hold(0..2);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    mesh.hold(1..2);
    mesh.refresh(1, group);
    mesh.run_for(ms(100));
    mesh.send(1, group, "old");
    mesh.partition([0..2, 2..5]);
    mesh.run_for(secs(LIFE_S + 100));
    mesh.release(0..2);
    mesh.run_for(secs(gap_s));
    mesh.release(1..2);
    mesh.run_for(secs(6));
    mesh.send(3, group, "fresh");
    mesh.run_for(secs(5));
    assert!(has(&mesh, 4, group, "fresh"), "an author out of reach holds nobody up for long");
    mesh.heal();
    mesh.run_for(secs(90));
    (0..5).all(|node| has(&mesh, node, group, "fresh"))
}

#[test]
fn also_if_those_come_in_two_lots() {
    assert_eq!(
        Vec::from_iter([5, 16, 30, 60].into_iter().filter(|&it| !crosses_after_two_lots(it))),
        [0; 0]
    );
}

#[test]
fn nobody_commits_for_it_while_the_heads_author_answers() {
    let (mut mesh, group) = settled(12, 12);
    keep(&mut mesh, 0, group, Some(24 * 3600));
    let epoch = mesh.converge(group, 0..12);
    chat(&mut mesh, group, &Vec::from_iter(0..12), 20);
    assert_eq!(mesh.converge(group, 0..12), epoch);
    assert!((0..12).all(|node| has(&mesh, node, group, "chatter")));
}

#[test]
fn members_who_write_in_turn_soon_stop_committing_for_it() {
    let (mut mesh, group) = settled(12, 12);
    keep(&mut mesh, 0, group, Some(24 * 3600));
    chat(&mut mesh, group, &[1], 20);
    chat(&mut mesh, group, &[2], 10);
    let epoch = mesh.converge(group, 0..12);
    chat(&mut mesh, group, &Vec::from_iter(0..12), 20);
    assert_eq!(mesh.converge(group, 0..12), epoch);
}

#[test]
fn a_message_after_a_short_pause_is_kept_for_its_time() {
    let (mut mesh, group, _) = write_after_a_pause(50);
    mesh.run_for(secs(KEEP_S - 30));
    assert!((0..3).all(|node| has(&mesh, node, group, "fresh")));
}

/// Devices start with a clock that is a year slow, and then `corrected` of them find the right time.
fn correct_clocks(corrected: NodeIndex) {
    let mut mesh = Script::start(4);
    (0..3).for_each(|node| mesh.inflict(node, NodeFault::Clock(-YEAR_S)));
    let (mut mesh, group) = settled_on(mesh, 4);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 1, group, "chatter");
    save(&mut mesh, 0, group, "saved");
    (0..corrected).for_each(|node| mesh.inflict(node, NodeFault::Clock(0.0)));
    mesh.run_for(secs(5));
    (0..3).for_each(|node| _ = mesh.send(node, group, "chatter"));
    mesh.run_for(secs(60));
    let holders = Vec::from_iter((0..3).filter(|&node| has(&mesh, node, group, "saved")));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(60));
    assert_eq!((holders, has(&mesh, 3, group, "saved")), (vec![0, 1, 2], true));
}

#[test]
fn clocks_that_are_put_right_together_erase_nothing_early() {
    correct_clocks(3);
}

#[test]
fn one_clock_that_is_put_right_erases_nothing_early() {
    correct_clocks(1);
}

#[test]
fn one_slow_clock_and_a_message_that_has_waited_erase_nothing_early() {
    let (mut mesh, group) = expiring(3);
    mesh.inflict(2, NodeFault::Clock(-YEAR_S));
    mesh.partition([0..1, 1..3]);
    mesh.restart(0, NodeFault::Kill);
    mesh.send(0, group, "has waited");
    mesh.run_for(secs(LIFE_S + 100));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| has(mesh, 2, group, "has waited"));
    save(&mut mesh, 1, group, "fresh");
    mesh.inflict(2, NodeFault::Clock(0.0));
    mesh.run_for(secs(60));
    assert!(has(&mesh, 2, group, "fresh"), "erased 60 s into its {KEEP_S}");
}

/// What the clients of a mesh have sent and been given.
#[derive(Default)]
struct Record {
    /// By text: the second in which it was sent, and its ID.
    sent: BTreeMap<String, (u64, MessageId)>,
    saved: BTreeSet<MessageId>,
    /// By node: what it has been given since it last lost a disk, and what ever.
    given: BTreeMap<NodeIndex, (BTreeSet<String>, BTreeSet<String>)>,
}

impl Record {
    /// Someone writes every two seconds. No node may lose a message that is younger than the time.
    fn chat(&mut self, mesh: &mut Script, group: GroupId, rng: &mut Rng, seconds: u64) {
        for _ in 0..seconds.div_ceil(20) {
            for _ in 0..10 {
                let (text, now_s) = (self.sent.len().to_string(), mesh.now() / 1_000_000);
                let content = Content { text: text.clone(), ..Content::default() };
                let id = mesh.call(rng.u32(..6), |node, now| node.send(now, group, content, None));
                self.sent.extend(id.and_then(Result::ok).map(|id| (text, (now_s, id))));
                mesh.run_for(secs(2));
            }
            for node in (0..6).filter(|&node| mesh.node(node).is_some()) {
                let held = BTreeSet::from_iter(texts(mesh, node, group));
                let (lately, ever) = self.given.entry(node).or_default();
                for text in lately.difference(&held) {
                    let age_s = mesh.now() / 1_000_000 - self.sent[text].0;
                    assert!(age_s >= KEEP_S, "node {node} lost {text} after {age_s} s");
                }
                ever.extend(held.clone());
                *lately = held;
                self.saved.extend(mesh.events(node, group).iter().filter_map(|what| match what {
                    Happening::Delivery(it) if it.state == DeliveryState::Saved => Some(it.id),
                    _ => None,
                }));
            }
        }
    }
}

/// Node 5 is away for longer than messages are kept, and node 4's clock leaps about.
fn expiry_holds_through_faults(seed: u64) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 6, reference_link()), 6);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    let (rng, mut record) = (&mut Rng::with_seed(seed), Record::default());
    (0..6).for_each(|node| mesh.inflict(node, NodeFault::Backup));
    for round in 0..12 {
        let (node, cut) = (rng.u32(..5), rng.u32(1..5));
        let faults = [NodeFault::Kill, NodeFault::PowerLoss, NodeFault::Wipe, NodeFault::Restore];
        let fault = rng.choice(faults).unwrap();
        mesh.inflict(4, NodeFault::Clock(YEAR_S * f64::from(rng.i8(-1..=1))));
        mesh.inflict(rng.u32(..5), NodeFault::Backup);
        match round {
            1 => mesh.inflict(5, NodeFault::Kill),
            8 => mesh.inflict(5, NodeFault::Start),
            _ => {}
        }
        mesh.partition([0..cut, cut..6]);
        record.chat(&mut mesh, group, rng, 40);
        mesh.inflict(node, fault);
        if matches!(fault, NodeFault::Wipe | NodeFault::Restore) {
            record.given.entry(node).or_default().0.clear();
        }
        record.chat(&mut mesh, group, rng, 40);
        mesh.inflict(node, NodeFault::Start);
        record.chat(&mut mesh, group, rng, 40);
        mesh.heal();
        record.chat(&mut mesh, group, rng, 100);
    }
    let last = record.saved.clone();
    record.chat(&mut mesh, group, rng, 60);
    assert!(last.len() > 500, "{}", last.len());
    for (text, (sent_s, _)) in record.sent.iter().filter(|(_, (_, id))| last.contains(id)) {
        let readers = if *sent_s > 8 * 220 - KEEP_S + 200 { 6 } else { 5 };
        let lacking = (0..readers).find(|node| !record.given[node].1.contains(text));
        assert_eq!(lacking, None, "was never given {text}, of {sent_s} s");
    }

    mesh.run_for(secs(GONE_S + 60));
    for node in 0..6 {
        let disk = mesh.disk(node);
        let left = (
            forensics::sealed_messages(disk, group).len(),
            forensics::read_keys(disk, group).len(),
        );
        assert_eq!(left, (0, 1), "node {node}");
    }
    assert_eq!(requests(&mut mesh, |mesh| mesh.run_for(secs(KEEP_S))), 0);
}

/// `EXPIRY_SEEDS` runs more of them.
#[test]
fn under_load_and_faults_everyone_in_reach_gets_every_saved_message_and_none_is_erased_early() {
    let seeds = std::env::var("EXPIRY_SEEDS").map_or(2, |count| count.parse().unwrap());
    let fails =
        |&seed: &u64| std::panic::catch_unwind(|| expiry_holds_through_faults(seed)).is_err();
    assert_eq!(Vec::from_iter(0..seeds).into_par_iter().filter(fails).collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn a_member_who_only_reads_is_not_told_that_messages_wait() {
    let (mut mesh, group) = expiring(4);
    for _ in 0..40 {
        mesh.run_for(secs(10));
        assert!((0..4).all(|node| mesh.group(node, group).unwrap().waiting.is_none()));
    }
}

#[test]
fn the_event_of_a_retry_reads_the_same_once_its_first_try_is_back_and_expires_with_that() {
    let (mut mesh, group) = expiring(3);
    mesh.inflict(0, NodeFault::Backup);
    save(&mut mesh, 0, group, "first");
    let send = |mesh: &mut Script| {
        let content = Content { text: "send the boat".into(), ..Content::default() };
        let id = mesh.command(0, |node, now| node.send(now, group, content, Some("boat")));
        mesh.run_for(secs(10));
        id
    };
    let id = send(&mut mesh);
    mesh.partition([0..1, 1..3]);
    mesh.restart(0, NodeFault::Restore);
    assert_eq!(send(&mut mesh), id);
    let accepted = |mesh: &Script| {
        let events = mesh.node(0).unwrap().0.events_after(0, usize::MAX).unwrap().into_iter();
        Vec::from_iter(
            events.filter(|it| matches!(&it.what, Happening::Accepted(it) if it.id == id)),
        )
    };
    let first = accepted(&mesh);
    assert_eq!(first.len(), 1);
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Saved);
    assert_eq!(accepted(&mesh), first);
    mesh.run_for(secs(GONE_S));
    assert_eq!(accepted(&mesh), []);
}
