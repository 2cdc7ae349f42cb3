//! In each of these node 3 is left behind, and the question is whether anyone could have found it.

use crate::story::*;

const LEFT_BEHIND: &[Clause] = &[Clause::DifferentEpochs];

fn relocate(story: &mut Story, nodes: &[Node]) {
    story.wait(1);
    story.fault(Fault::Move(nodes.into()));
    story.fault(Fault::Start(nodes.into()));
}

fn leave_behind(mut story: Story) -> Story {
    let epoch = story.commit(0, &MEMBERS);
    story.enter(&[1, 2], epoch);
    story
}

#[test]
fn a_node_that_moved_with_its_disk_is_in_reach() {
    let mut story = Story::new();
    relocate(&mut story, &[3]);
    leave_behind(story).breaks(LEFT_BEHIND);
}

#[test]
fn a_wiped_node_that_moves_before_it_is_met_is_out_of_reach() {
    let mut story = Story::new();
    story.wipe(3);
    relocate(&mut story, &[3]);
    story.holds();
}

#[test]
fn a_node_wiped_after_a_move_is_in_reach_if_it_had_time_to_call() {
    for (ms, broken) in [(50, &[][..]), (10_000, LEFT_BEHIND)] {
        let mut story = Story::new();
        relocate(&mut story, &[3]);
        story.wait(ms);
        story.wipe(3);
        story.breaks(broken);
    }
}

#[test]
fn one_message_from_a_new_address_does_not_stand_for_the_ten_seconds() {
    let mut story = Story::new();
    relocate(&mut story, &[3]);
    let message = story.send(3);
    story.show(message, &[1]);
    story.wipe(3);
    assert_eq!(story.holds().waived, 3);
}

#[test]
fn a_card_carried_by_hand_finds_a_lost_node() {
    let mut story = Story::new();
    story.remove(0, 3, &[1, 2]);
    story.wipe(3);
    relocate(&mut story, &[3]);
    story.wait(1);
    story.join(0, (3, 1), &[1, 2]);
    story.breaks(LEFT_BEHIND);
}

#[test]
fn nodes_that_move_at_once_are_in_reach_if_one_member_stays() {
    for (movers, broken) in [(&MEMBERS[..], &[][..]), (&MEMBERS[1..], LEFT_BEHIND)] {
        let mut story = Story::new();
        relocate(&mut story, movers);
        leave_behind(story).breaks(broken);
    }
}

#[test]
fn a_run_that_holds_only_for_want_of_an_address_says_so() {
    for is_back in [false, true] {
        let mut story = Story::new();
        story.wipe(3);
        relocate(&mut story, &[3]);
        story.enter(if is_back { &[3] } else { &[] }, story.epoch(0));
        let report = story.holds();
        assert_eq!((report.waived, report.diagnostics.held_only_by_waiver), (3, !is_back));
    }
    assert_eq!(Story::new().holds().waived, 0);
}

#[test]
fn a_card_from_before_a_stopped_node_roamed_does_not_find_it() {
    for (is_card_fresh, broken) in [(true, LEFT_BEHIND), (false, &[][..])] {
        let mut story = Story::new();
        story.remove(0, 3, &[1, 2]);
        story.fault(Fault::Wipe(vec![3]));
        story.fault(Fault::Roam { nodes: vec![3], to: 0, new_address: true });
        if is_card_fresh {
            story.fault(Fault::Start(vec![3]));
        }
        story.wait(1);
        story.join(0, (3, 1), &[1, 2]);
        if !is_card_fresh {
            story.fault(Fault::Start(vec![3]));
        }
        story.breaks(broken);
    }
}

#[test]
fn nodes_that_all_roam_at_once_lose_each_other_unless_their_addresses_stay() {
    for (new_address, broken) in [(true, &[][..]), (false, LEFT_BEHIND)] {
        let mut story = Story::new();
        story.fault(Fault::Roam { nodes: MEMBERS.into(), to: 0, new_address });
        leave_behind(story).breaks(broken);
    }
}

#[test]
fn a_link_that_loses_over_half_joins_nobody() {
    for (loss, broken) in [(0.51, &[][..]), (0.5, LEFT_BEHIND)] {
        let mut story = Story::new();
        story.write(Entry::Links(Links { loss, ..Links::default() }));
        assert_eq!(leave_behind(story).breaks(broken).waived, 0);
    }
}
