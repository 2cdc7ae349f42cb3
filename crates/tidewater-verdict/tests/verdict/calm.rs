//! The ten seconds, in the middle of a run. Every story here ends in agreement.

use crate::story::*;

const LATE: &[Clause] = &[Clause::DifferentWhenCalm];

/// All but node 3 enter a new epoch, each with a new leaf.
fn commit_without_3(story: &mut Story, author: Node) {
    let epoch = story.draft(author, &MEMBERS);
    (0..3).for_each(|node| story.enter_with(node, epoch, |entry| entry.leaf_serial = epoch.0));
}

fn refresh(story: &mut Story, starter: Node) {
    let refresh = story.start(starter, Command::Refresh);
    commit_without_3(story, starter);
    story.say(refresh, UpdateState::Applied);
}

/// Node 3 is left behind for `ms`, and `meanwhile` happens five seconds into that.
fn lags(mut story: Story, ms: u64, meanwhile: impl Fn(&mut Story)) -> Story {
    story.wait(20_000);
    refresh(&mut story, 0);
    story.wait(5000);
    meanwhile(&mut story);
    story.wait(ms - 5000);
    story.enter(&[3], story.epoch(0));
    story
}

#[test]
fn members_have_ten_calm_seconds_to_agree_and_no_more() {
    lags(Story::new(), 10_000, |_| {}).holds();
    lags(Story::new(), 10_001, |_| {}).breaks(LATE);
}

#[test]
fn an_update_a_change_of_links_or_a_members_fault_restarts_the_ten_seconds() {
    let disturbances: [fn(&mut Story); 4] = [
        |story| refresh(story, 1),
        |story| story.write(Entry::Links(Links::default())),
        |story| story.fault(Fault::Clock { nodes: vec![2], offset_s: 1.0 }),
        |story| story.fault(Fault::Kill(vec![2])),
    ];
    for disturbance in disturbances {
        lags(Story::new(), 15_000, disturbance).holds();
        lags(Story::new(), 15_001, disturbance).breaks(LATE);
    }
}

#[test]
fn load_commits_backups_and_the_faults_of_strangers_restart_nothing() {
    let story = lags(Story::new(), 10_001, |story| {
        let message = story.send(0);
        story.deliver(message, &[1, 2, 3]);
        commit_without_3(story, 1);
        story.fault(Fault::Backup(vec![3]));
        story.fault(Fault::Kill(vec![4]));
        story.split(&[4], &[5]);
        story.fault(Fault::Heal);
    });
    story.breaks(LATE);
}

#[test]
fn a_heal_restarts_the_ten_seconds_of_those_whom_the_partition_named() {
    for (side, broken) in [(2, &[][..]), (4, LATE)] {
        let mut story = Story::new();
        story.split(&[side], &[5]);
        lags(story, 15_000, |story| story.fault(Fault::Heal)).breaks(broken);
    }
}

#[test]
fn a_fault_at_a_former_member_restarts_them_too() {
    let mut story = Story::new();
    story.join(0, (4, 0), &[1, 2, 3, 4]);
    story.remove(0, 4, &[1, 2, 3]);
    lags(story, 15_000, |story| story.fault(Fault::Kill(vec![4]))).holds();
}

#[test]
fn a_group_is_not_calm_while_any_running_member_is_out_of_reach() {
    for (is_stopped, broken) in [(false, &[][..]), (true, LATE)] {
        let mut story = Story::new();
        story.split(&[0, 1, 3], &[2]);
        if is_stopped {
            story.fault(Fault::Pause(vec![2]));
        }
        lags(story, 60_000, |_| {}).breaks(broken);
    }
}

#[test]
fn a_commit_at_a_calm_moment_breaks_the_agreement() {
    let mut story = Story::new();
    story.wait(20_000);
    let epoch = story.commit(0, &MEMBERS);
    story.wait(50);
    story.enter(&[1, 2, 3], epoch);
    story.breaks(LATE);
}

/// Node 0 starts a refresh that nobody has asked for, and node 3 follows after `ms`.
fn refresh_unasked(story: &mut Story, ms: u64) {
    let id = Id::of(&(!story.epoch(0).0).to_be_bytes());
    let word = |state, epoch| Happening::Update { id, kind: UpdateKind::Refresh, state, epoch };
    story.tell(0, word(UpdateState::Pending, Some(story.epoch(0))));
    commit_without_3(story, 0);
    story.tell(0, word(UpdateState::Applied, Some(story.epoch(0))));
    story.wait(ms);
    story.enter(&[3], story.epoch(0));
}

#[test]
fn a_nodes_own_refresh_restarts_the_ten_seconds_but_only_after_half_a_day_without_one() {
    const HOUR_MS: u64 = 3_600_000;
    let after = |hours: &[u64], ms| {
        let mut story = Story::new();
        for hours in hours {
            story.wait(hours * HOUR_MS);
            refresh_unasked(&mut story, ms);
        }
        story
    };
    after(&[12, 24], 10_000).holds();
    after(&[12], 10_001).breaks(LATE);
    after(&[11], 50).breaks(LATE);
    after(&[12, 11], 50).breaks(LATE);

    let mut story = after(&[12], 50);
    story.wait(12 * HOUR_MS);
    let mut story = lags(story, 5000, |_| {});
    story.wait(HOUR_MS);
    refresh_unasked(&mut story, 50);
    story.breaks(LATE);
}

#[test]
fn a_joiner_counts_from_when_its_join_is_reported_applied() {
    for (is_reported, broken) in [(false, &[][..]), (true, LATE)] {
        let mut story = Story::new();
        let join = story.start(0, Command::Join(4));
        story.seat(&MEMBERS, (4, 0), SeatState::Standing, 0);
        let epoch = story.commit(0, &[0, 1, 2, 3, 4]);
        story.enter(&[1, 2, 3], epoch);
        story.say(join, if is_reported { UpdateState::Applied } else { UpdateState::Pending });
        story.wait(11_000);
        story.enter(&[4], epoch);
        story.say(join, UpdateState::Applied);
        story.breaks(broken);
    }
}

#[test]
fn a_member_counts_whatever_it_believes_for_as_long_as_another_lists_it() {
    for (is_listed, broken) in [(true, LATE), (false, &[][..])] {
        let mut story = Story::new();
        story.seat(&[3], (3, 0), SeatState::Removed, 2);
        story.tell(3, Happening::Standing(Standing::Out));
        let epoch = story.commit(0, if is_listed { &MEMBERS } else { &[0, 1, 2] });
        story.enter(&[1, 2], epoch);
        story.wait(11_000);
        story.seat(&[3], (3, 0), SeatState::Standing, 2);
        story.tell(3, Happening::Standing(Standing::Member));
        let epoch = story.commit(0, &MEMBERS);
        story.enter(&[1, 2, 3], epoch);
        story.breaks(broken);
    }
}

#[test]
fn only_a_schism_that_a_user_is_asked_about_excuses_a_calm_group() {
    for (question, broken) in [(Some(1), &[][..]), (None, LATE)] {
        let mut story = Story::new();
        story.split(&[0, 1], &[2, 3]);
        // No removal is reported applied until the end, so all four are members still.
        let mut removals = Vec::new();
        for (side, others) in [([0, 1], [2, 3]), ([2, 3], [0, 1])] {
            for other in others {
                removals.push(story.start(side[0], Command::Remove(other)));
                story.seat(&side, (other, 0), SeatState::Removed, side[0]);
            }
            let epoch = story.draft(side[0], &side);
            story.enter(&side, epoch);
        }
        story.fault(Fault::Heal);
        MEMBERS.iter().for_each(|&node| story.tell(node, Happening::Standing(Standing::Schism)));
        story.ask(0, question);
        story.wait(11_000);
        removals.into_iter().for_each(|removal| story.say(removal, UpdateState::Applied));
        MEMBERS.iter().for_each(|&node| story.tell(node, Happening::Standing(Standing::Out)));
        story.breaks(broken);
    }
}

#[test]
fn a_joiner_whom_only_a_removed_node_lists_is_no_member() {
    let mut story = Story::new();
    story.join(0, (4, 0), &[1, 2, 3, 4]);
    story.wait(10_000);
    story.remove(0, 4, &[1, 2, 3, 4]);
    story.tell(4, Happening::Standing(Standing::Out));
    story.split(&[0, 1, 2, 4], &[3]);
    story.remove(0, 3, &[1, 2]);
    let join = story.join(3, (4, 1), &[]);
    story.wait(30_000);
    story.fault(Fault::Heal);
    story.seat(&[3], (4, 1), SeatState::Overturned, 3);
    story.say(join, UpdateState::Refused(Refusal::StarterLostSeat));
    story.tell(3, Happening::Standing(Standing::Out));
    story.holds();
}

/// Node 5 invites node 3 back across a split. No member lists node 5, and nobody in node 3's reach
/// can know of that.
#[test]
fn a_guest_who_is_listed_only_beyond_a_split_is_not_late() {
    let mut story = Story::new();
    story.remove(1, 3, &[0, 2]);
    story.tell(3, Happening::Standing(Standing::Out));
    story.split(&[0, 5], &[1, 2, 3]);
    let first = story.join(0, (5, 0), &[5]);
    story.remove(1, 0, &[2]);
    let second = story.join(5, (3, 1), &[0]);
    story.wait(11_000);
    story.fault(Fault::Heal);
    story.seat(&[0, 5], (0, 0), SeatState::Removed, 1);
    story.seat(&[0, 5], (5, 0), SeatState::Overturned, 0);
    story.seat(&[0, 5], (3, 1), SeatState::Overturned, 5);
    for join in [first, second] {
        story.say(join, UpdateState::Refused(Refusal::StarterLostSeat));
        story.tell(join.node, Happening::Standing(Standing::Out));
    }
    story.holds();
}

/// Node 0 lists node 1, which is in its reach and is left without an epoch. Only node 5 lists node 0.
#[test]
fn a_member_who_is_listed_only_beyond_a_split_still_has_to_bring_in_those_whom_it_lists() {
    let mut story = Story::new();
    story.remove(0, 3, &[1, 2]);
    story.tell(3, Happening::Standing(Standing::Out));
    story.split(&[0, 1], &[2, 5]);
    story.join(2, (5, 0), &[5]);
    story.fault(Fault::Destroy(vec![2]));
    story.wipe(1);
    story.wait(30_000);
    story.fault(Fault::Heal);
    story.enter(&[0, 1], story.epoch(5));
    story.breaks(LATE);
}
