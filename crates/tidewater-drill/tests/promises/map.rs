//! Members' last locations, and markers.

use test_case::test_case;
use tidewater_core::{
    Disk, GroupId, MessageId,
    api::{
        Content, Error, Extension, GroupMap, Location, MAX_MARKERS, Marker, Pin, Position,
        Revision, Symbol, Unmark,
    },
    codec,
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    expiry::{GONE_S, KEEP_S, expiring, keep},
    is_frame, ms, refusal, secs, settled, tap,
};

const fn at(lat_e7: i32) -> Position {
    Position { lat_e7, lon_e7: -953_712_345 }
}

fn share(mesh: &mut Script, by: NodeIndex, group: GroupId, hours: u32) {
    mesh.command(by, |node, now| node.share_location(now, group, hours));
}

fn locate(mesh: &mut Script, by: NodeIndex, lat_e7: i32) {
    mesh.command(by, |node, now| {
        node.locate(now, Location { position: at(lat_e7), accuracy_m: None })
    });
}

fn map(mesh: &Script, node: NodeIndex, group: GroupId) -> GroupMap {
    let (node, now) = mesh.node(node).unwrap();
    node.map(now, group).unwrap()
}

fn seen(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<i32> {
    map(mesh, node, group).members.iter().map(|it| it.location.position.lat_e7).collect()
}

fn is_on_disk(mesh: &Script, node: NodeIndex, lat_e7: i32) -> bool {
    let bytes = codec::encode(&at(lat_e7));
    mesh.disk(node)
        .scan(&[], &[255], usize::MAX)
        .iter()
        .any(|row| row.1.windows(bytes.len()).any(|it| it == bytes))
}

#[test]
fn only_the_chosen_group_gets_the_latest_location_paced_and_outside_its_history_until_the_shift_ends()
 {
    let (mut mesh, group) = settled(3, 3);
    let other = mesh.create_group(0..3);
    mesh.run_for(secs(10));
    let (events, frames) = (mesh.events(1, group).len(), tap(&mut mesh, 1));
    share(&mut mesh, 0, group, 1);
    for step in 0..100 {
        locate(&mut mesh, 0, step);
        mesh.run_for(secs(1));
    }
    mesh.run_for(secs(40));
    assert_eq!(frames.try_iter().filter(|it| is_frame(it, "push fix")).count(), 5);
    assert_eq!((seen(&mesh, 1, group), seen(&mesh, 1, other)), (vec![99], vec![]));
    assert!(mesh.events(1, group).len() == events && !is_on_disk(&mesh, 1, 0));

    mesh.restart(0, NodeFault::Kill);
    locate(&mut mesh, 0, 200);
    mesh.run_for(secs(3500));
    locate(&mut mesh, 0, 300);
    mesh.restart(1, NodeFault::Kill);
    mesh.run_for(secs(100));
    assert_eq!(seen(&mesh, 1, group), [200]);
    assert!((3598..3605).contains(&map(&mesh, 1, group).members[0].age_s));
}

#[test]
fn a_location_crosses_a_healed_split_with_its_true_age_and_comes_off_when_it_is_hidden() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    share(&mut mesh, 0, group, 8);
    locate(&mut mesh, 0, 7);
    mesh.run_for(secs(300));
    assert!(seen(&mesh, 1, group) == [7] && seen(&mesh, 3, group).is_empty());
    mesh.heal();
    mesh.run_for(secs(130));
    assert!((428..=430).contains(&map(&mesh, 3, group).members[0].age_s));
    mesh.command(0, |node, now| node.hide_location(now, group));
    mesh.partition([0..1, 1..4]);
    mesh.run_for(secs(3));
    mesh.heal();
    mesh.restart(0, NodeFault::Kill);
    locate(&mut mesh, 0, 8);
    mesh.run_for(secs(40));
    assert!((0..4).all(|it| seen(&mesh, it, group).is_empty() && !is_on_disk(&mesh, it, 7)));
}

#[test]
fn no_location_leaves_a_device_that_has_missed_a_removal_until_a_member_has_answered_whatever_is_tapped()
 {
    for is_restarted in [false, true] {
        let (mut mesh, group) = settled(3, 3);
        share(&mut mesh, 0, group, 8);
        mesh.partition([0..1, 1..3]);
        mesh.remove(1, group, 2);
        mesh.run_for(secs(5));
        if is_restarted {
            mesh.restart(0, NodeFault::Kill);
            mesh.run_for(secs(60));
            for whom in [1, 2].map(|it| mesh.person(it)) {
                mesh.command(0, |node, now| node.pass_over(now, group, whom));
            }
        }
        locate(&mut mesh, 0, 7);
        mesh.run_for(secs(40));
        assert_eq!(mesh.group(0, group).unwrap().waiting, None);
        assert!(seen(&mesh, 0, group).is_empty(), "it has sealed one that nobody had answered for");
        let frames = tap(&mut mesh, 2);
        mesh.heal();
        mesh.run_for(secs(60));
        assert_eq!(seen(&mesh, 1, group), [7]);
        assert!(!frames.try_iter().any(|it| is_frame(&it, "push fix")));
    }
}

#[test]
fn a_backup_brings_back_no_sharing_and_a_removed_member_comes_off_the_map() {
    let (mut mesh, group) = settled(3, 3);
    share(&mut mesh, 0, group, 8);
    locate(&mut mesh, 0, 7);
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.restart(0, NodeFault::Restore);
    locate(&mut mesh, 0, 8);
    mesh.run_for(secs(60));
    assert_eq!(seen(&mesh, 1, group), [7]);
    mesh.remove(2, group, 0);
    mesh.run_for(secs(3));
    mesh.add(2, group, 0);
    mesh.run_for(secs(3));
    assert!(seen(&mesh, 1, group).is_empty());
}

fn content(lat_e7: i32) -> Content {
    Content { position: Some(at(lat_e7)), ..Content::default() }
}

const HAZARD: Extension = Extension::Marker(Marker { symbol: Symbol::Hazard });

fn say(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    lat_e7: i32,
    with: &[Extension],
) -> MessageId {
    let id = mesh.command(by, |node, now| node.send_with(now, group, content(lat_e7), with, None));
    mesh.run_for(secs(2));
    id
}

#[test]
fn a_marker_is_moved_only_by_its_author_and_stays_off_although_the_other_camp_has_moved_it() {
    let (mut mesh, group) = settled(4, 4);
    let [moved, cleared, kept] = [1, 2, 3].map(|it| say(&mut mesh, 0, group, it, &[HAZARD]));
    let revise = |of| {
        Extension::Revise(Revision { of, replaces: Vec::new(), is_withdrawn: false, file_of: None })
    };
    mesh.partition([0..2, 2..4]);
    say(&mut mesh, 2, group, 0, &[Extension::Unmark(Unmark { of: cleared })]);
    say(&mut mesh, 2, group, 0, &[revise(kept)]);
    mesh.commit(1, group, 1);
    say(&mut mesh, 0, group, 11, &[HAZARD, revise(moved)]);
    say(&mut mesh, 0, group, 12, &[HAZARD, revise(cleared)]);
    mesh.heal();
    mesh.restart(3, NodeFault::Wipe);
    mesh.run_for(secs(60));
    for node in 0..4 {
        assert_eq!(
            Vec::from_iter(map(&mesh, node, group).markers.iter().map(|it| it.position)),
            [at(3), at(11)]
        );
    }
}

#[test]
fn a_full_map_takes_no_marker_and_where_messages_expire_so_do_markers_and_locations() {
    let (mut mesh, group) = expiring(3);
    share(&mut mesh, 0, group, 8);
    locate(&mut mesh, 0, 7);
    for _ in 0..MAX_MARKERS {
        mesh.command(1, |node, now| node.send_with(now, group, content(1), &[HAZARD], None));
        mesh.run_for(ms(50));
    }
    let one_more =
        refusal(&mut mesh, 1, |node, now| node.send_with(now, group, content(1), &[HAZARD], None));
    assert!(one_more == Error::MapFull && is_on_disk(&mesh, 2, 7));
    mesh.run_for(secs(KEEP_S));
    assert!(!is_on_disk(&mesh, 2, 7));
    mesh.run_for(secs(GONE_S - KEEP_S));
    assert_eq!(map(&mesh, 2, group), GroupMap::default());
}

#[test]
fn a_marker_and_a_brief_that_are_kept_for_good_stay_ended_for_a_wiped_member_after_the_group_has_chosen_expiry()
 {
    let (mut mesh, group) = settled(3, 3);
    let of = say(&mut mesh, 0, group, 1, &[HAZARD]);
    let old = say(&mut mesh, 0, group, 1, &[Extension::Pin(Pin::default())]);
    keep(&mut mesh, 0, group, Some(KEEP_S));
    say(&mut mesh, 1, group, 0, &[Extension::Unmark(Unmark { of })]);
    say(&mut mesh, 1, group, 0, &[Extension::Pin(Pin { replaces: vec![old] })]);
    mesh.run_for(secs(GONE_S + 60));
    mesh.restart(2, NodeFault::Wipe);
    mesh.run_for(secs(60));
    assert!(mesh.events(2, group).iter().any(|it| it.message().is_some_and(|it| it.id == old)));
    assert!(map(&mesh, 2, group).markers.is_empty());
    assert!(mesh.node(2).unwrap().0.brief(group).unwrap().pins.is_empty());
}

/// Member 0 is on everyone's map.
fn located(members: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled(members, members);
    share(&mut mesh, 0, group, 8);
    locate(&mut mesh, 0, 7);
    mesh.run_for(secs(20));
    assert!((0..members).all(|it| seen(&mesh, it, group) == [7]));
    (mesh, group)
}

#[test]
fn whoever_has_hidden_comes_off_the_maps_of_those_who_were_off_though_they_share_again_and_restart()
{
    let (mut mesh, group) = located(30);
    (10..30).step_by(3).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.command(0, |node, now| node.hide_location(now, group));
    mesh.run_for(secs(10));
    share(&mut mesh, 0, group, 8);
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(60));
    (10..30).step_by(3).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(70));
    assert!((0..30).all(|it| seen(&mesh, it, group).is_empty()));
}

fn side(nodes: &[NodeIndex]) -> NodeSet {
    nodes.iter().copied().collect()
}

/// Member 0 moves to 8 while `cut_off` can't hear it, and is never heard again.
fn move_and_go_missing(mesh: &mut Script, members: NodeIndex, cut_off: NodeIndex) {
    mesh.partition([0..cut_off, cut_off..members]);
    locate(mesh, 0, 8);
    mesh.run_for(secs(60));
    mesh.inflict(0, NodeFault::Kill);
}

#[test]
fn a_missing_members_last_location_reaches_those_who_were_cut_off_with_its_true_age() {
    for (members, cut_off) in [(3, 2), (30, 15)] {
        let (mut mesh, group) = located(members);
        move_and_go_missing(&mut mesh, members, cut_off);
        mesh.run_for(secs(540));
        assert_eq!(seen(&mesh, cut_off, group), [7]);
        mesh.heal();
        mesh.run_for(secs(60));
        for node in 1..members {
            assert_eq!(seen(&mesh, node, group), [8], "at {node} of {members}");
            assert!((655..=662).contains(&map(&mesh, node, group).members[0].age_s));
        }
        mesh.run_for(secs(60));
        let frames = tap(&mut mesh, 1);
        mesh.run_for(secs(300));
        assert!(!frames.try_iter().any(|it| is_frame(&it, "fixes")), "they never fall silent");
    }
}

#[test]
fn a_last_location_outlasts_its_epoch_and_its_holders_restart_and_no_later_joiner_is_given_it() {
    let (mut mesh, group) = settled(4, 3);
    share(&mut mesh, 0, group, 8);
    mesh.partition([&[0, 1, 3][..], &[2]].map(side));
    locate(&mut mesh, 0, 8);
    mesh.run_for(secs(20));
    mesh.inflict(0, NodeFault::Kill);
    mesh.add(1, group, 3);
    mesh.run_for(secs(600));
    mesh.restart(1, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(90));
    assert_eq!([1, 2, 3].map(|it| seen(&mesh, it, group)), [vec![8], vec![8], vec![]]);
    assert!(!is_on_disk(&mesh, 3, 8));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(90));
    assert_eq!([1, 3].map(|it| seen(&mesh, it, group)), [vec![8], vec![]]);
}

#[test]
fn a_member_who_was_removed_while_cut_off_is_not_given_the_location_that_it_missed() {
    let (mut mesh, group) = located(3);
    move_and_go_missing(&mut mesh, 3, 2);
    mesh.remove(1, group, 2);
    mesh.run_for(secs(10));
    let frames = tap(&mut mesh, 2);
    mesh.heal();
    mesh.run_for(secs(90));
    assert!(!is_on_disk(&mesh, 2, 8) && !frames.try_iter().any(|it| is_frame(&it, "fixes")));
}

#[test]
fn a_location_from_before_a_restart_never_replaces_a_later_one_or_word_of_hiding() {
    for hides in [false, true] {
        let (mut mesh, group) = settled(3, 3);
        share(&mut mesh, 0, group, 8);
        mesh.partition([0..2, 2..3]);
        locate(&mut mesh, 0, 7);
        mesh.run_for(secs(400));
        mesh.partition([&[0, 2][..], &[1]].map(side));
        mesh.restart(0, NodeFault::Kill);
        locate(&mut mesh, 0, 8);
        if hides {
            mesh.command(0, |node, now| node.hide_location(now, group));
        }
        mesh.run_for(secs(60));
        mesh.inflict(0, NodeFault::Kill);
        mesh.heal();
        mesh.run_for(secs(90));
        let last = if hides { vec![] } else { vec![8] };
        assert_eq!([1, 2].map(|it| seen(&mesh, it, group)), [last.clone(), last]);
    }
}

#[test]
fn a_restart_keeps_the_location_that_is_shared_whether_or_not_it_has_been_sent() {
    let (mut mesh, group) = located(2);
    locate(&mut mesh, 0, 8);
    mesh.run_for(secs(5));
    assert_eq!(seen(&mesh, 1, group), [7]);
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(40));
    assert_eq!(seen(&mesh, 1, group), [8]);
    mesh.restart(0, NodeFault::Kill);
    let (node, now) = mesh.node(0).unwrap();
    assert_eq!(node.sharings(now)[0].1.1.map(|it| it.position), Some(at(8)));
    mesh.run_for(secs(40));
    assert!((84..=87).contains(&map(&mesh, 1, group).members[0].age_s));
}

#[test_case(true; "hidden")]
#[test_case(false; "moved")]
fn a_restored_member_is_not_put_back_where_it_was_at_the_backup(hides: bool) {
    let (mut mesh, group) = located(3);
    mesh.inflict(0, NodeFault::Backup);
    locate(&mut mesh, 0, 8);
    if hides {
        mesh.command(0, |node, now| node.hide_location(now, group));
    }
    mesh.run_for(secs(60));
    mesh.restart(0, NodeFault::Restore);
    let last = if hides { vec![] } else { vec![8] };
    for _ in 0..120 {
        mesh.run_for(secs(5));
        assert_eq!(seen(&mesh, 1, group), last);
    }
    assert_eq!(seen(&mesh, 0, group), last);
}

#[test_case(true; "hidden")]
#[test_case(false; "moved")]
fn an_old_location_is_not_handed_back_once_a_shorter_time_to_keep_is_up(hides: bool) {
    let (mut mesh, group) = settled(4, 4);
    share(&mut mesh, 0, group, 8);
    mesh.partition([0..2, 2..4]);
    locate(&mut mesh, 0, 7);
    mesh.run_for(secs(20));
    mesh.partition([&[0, 2][..], &[1], &[3]].map(side));
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(20));
    keep(&mut mesh, 0, group, Some(KEEP_S));
    locate(&mut mesh, 0, 8);
    if hides {
        mesh.command(0, |node, now| node.hide_location(now, group));
    }
    mesh.run_for(secs(60));
    mesh.inflict(0, NodeFault::Kill);
    mesh.partition([0..2, 2..4]);
    mesh.run_for(secs(90));
    assert_eq!(seen(&mesh, 3, group), if hides { vec![] } else { vec![8] });
    mesh.run_for(secs(GONE_S));
    mesh.heal();
    mesh.run_for(secs(90));
    assert_eq!([2, 3].map(|it| seen(&mesh, it, group)), [[0; 0]; 2]);
    assert!(!hides || seen(&mesh, 1, group).is_empty(), "the word of hiding has not come");
}

#[test]
fn a_power_cut_at_a_reader_brings_back_nobody_who_has_hidden_and_gone() {
    let (mut mesh, group) = located(3);
    mesh.command(0, |node, now| node.hide_location(now, group));
    mesh.wait_for(secs(5), |mesh| seen(mesh, 1, group).is_empty());
    mesh.inflict(0, NodeFault::Kill);
    mesh.run_for(ms(300));
    mesh.restart(1, NodeFault::PowerLoss);
    assert!(seen(&mesh, 1, group).is_empty());
}

#[test]
fn someone_who_is_alone_in_a_group_is_on_their_own_map_until_they_hide() {
    let (mut mesh, group) = settled(2, 1);
    share(&mut mesh, 0, group, 1);
    locate(&mut mesh, 0, 7);
    mesh.run_for(secs(40));
    assert_eq!((seen(&mesh, 0, group), map(&mesh, 0, group).members[0].age_s), (vec![7], 40));
    mesh.command(0, |node, now| node.hide_location(now, group));
    assert!(seen(&mesh, 0, group).is_empty());
}

#[test]
fn word_of_hiding_ends_once_no_map_can_have_the_location() {
    let (mut mesh, group) = located(2);
    mesh.command(0, |node, now| node.hide_location(now, group));
    mesh.run_for(secs(25 * 3600));
    let frames = tap(&mut mesh, 1);
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(3600));
    assert!(!frames.try_iter().any(|it| is_frame(&it, "push fix")));
}

#[test]
fn a_location_that_has_waited_for_a_paused_reader_is_no_older_than_it_looks() {
    let (mut mesh, group) = settled(12, 12);
    share(&mut mesh, 0, group, 8);
    (8..11).for_each(|it| mesh.inflict(it, NodeFault::Pause));
    locate(&mut mesh, 0, 7);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Kill);
    mesh.run_for(secs(70));
    (8..11).for_each(|it| mesh.inflict(it, NodeFault::Resume));
    mesh.run_for(secs(5));
    let ages =
        Vec::from_iter((8..11).flat_map(|it| map(&mesh, it, group).members).map(|it| it.age_s));
    assert!(!ages.is_empty() && ages.iter().all(|it| (78..90).contains(it)), "{ages:?}");
}

#[test]
fn the_map_has_all_markers_of_three_camps_that_have_each_nearly_filled_it() {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..1, 1..2, 2..3]);
    for camp in [0, 1, 2].repeat(700) {
        let content = crate::present::somewhere("hazard");
        mesh.command(camp, |node, now| node.send_with(now, group, content, &[HAZARD], None));
        mesh.run_for(ms(10));
    }
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| mesh.inbox(0, group).len() == 1400);
    assert_eq!(map(&mesh, 0, group).markers.len(), 2100, "some markers are not on the map");
}
