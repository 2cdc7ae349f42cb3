use crate::story::*;

#[test]
fn one_epoch_with_two_rosters_is_caught() {
    let mut story = Story::new();
    let epoch = story.commit(0, &MEMBERS);
    story.enter(&[1, 2], epoch);
    story.enter_with(3, epoch, |entry| entry.added.push(4));
    story.breaks(&[Clause::TwoRosters]);
}

#[test]
fn one_epoch_with_two_keys_is_caught() {
    let mut story = Story::new();
    let epoch = story.commit(0, &MEMBERS);
    story.enter(&[1, 2], epoch);
    story.enter_with(3, epoch, |entry| entry.key = Id(7));
    story.breaks(&[Clause::TwoKeys]);
}

#[test]
fn a_snapshot_must_agree_with_the_logs() {
    let mut story = Story::new();
    let (epoch, standing) = (Some((story.epoch(0), Id(7))), Standing::Member);
    let roster = vec![0, 1];
    story.write(Entry::Snapshot(Snapshot {
        node: 1,
        group: 0,
        standing,
        epoch,
        roster,
        old_states: 0,
    }));
    story.breaks(&[Clause::TwoRosters, Clause::TwoKeys]);
}

/// A commit that nobody asked for ends the story with this roster.
fn end_with(story: &mut Story, roster: &[Node]) {
    let epoch = story.commit(roster[0], roster);
    story.enter(&roster[1..], epoch);
}

#[test]
fn an_applied_removal_that_the_winning_branch_forgot_is_caught() {
    let mut story = Story::new();
    story.remove(0, 3, &[]);
    end_with(&mut story, &[1, 0, 2, 3]);
    story.breaks(&[Clause::WrongRoster]);
}

#[test]
fn an_applied_join_that_the_winning_branch_forgot_is_caught() {
    let mut story = Story::new();
    story.join(0, (4, 0), &[]);
    end_with(&mut story, &[1, 0, 2, 3]);
    story.breaks(&[Clause::WrongRoster]);
}

#[test]
fn nobody_comes_or_goes_without_an_update() {
    let mut story = Story::new();
    end_with(&mut story, &[0, 1, 2, 4]);
    let report = story.breaks(&[Clause::WrongRoster, Clause::DifferentEpochs]);
    assert_eq!(report.diagnostics.broken[&Clause::WrongRoster], 2);
}

/// Node 2 removes node 3, who has been removed and invited again where it has not heard.
fn missed_removal() -> Story {
    let mut story = Story::new();
    story.remove(0, 3, &[1]);
    story.wait(1);
    story.join(0, (3, 1), &[1, 3]);
    story.wait(1);
    story.remove(2, 3, &[]);
    story
}

#[test]
fn a_seat_that_stands_although_its_join_had_not_seen_a_removal_is_caught() {
    let mut story = missed_removal();
    story.enter(&[2], story.epoch(0));
    story.breaks(&[Clause::WrongRoster]);
}

#[test]
fn a_removal_that_a_later_join_had_not_seen_keeps_its_person_out() {
    let mut story = missed_removal();
    story.seat(&[0, 1, 3], (3, 0), SeatState::Removed, 2);
    story.seat(&MEMBERS, (3, 1), SeatState::Overturned, 0);
    story.tell(3, Happening::Standing(Standing::Out));
    end_with(&mut story, &[0, 1, 2]);
    story.holds();
}

#[test]
fn a_removal_that_the_inviter_had_taken_excuses_no_missing_guest() {
    let mut story = Story::new();
    story.remove(0, 3, &[1, 2]);
    story.wait(1);
    story.join(1, (3, 1), &[0, 2, 3]);
    story.seat(&MEMBERS, (3, 1), SeatState::Overturned, 1);
    story.tell(3, Happening::Standing(Standing::Out));
    end_with(&mut story, &[0, 1, 2]);
    story.breaks(&[Clause::WrongRoster]);
}

#[test]
fn an_update_may_die_with_its_starter_only_if_no_member_took_it() {
    for taken in [false, true] {
        let mut story = Story::new();
        story.remove(0, 3, if taken { &[2] } else { &[] });
        story.fault(Fault::Destroy(vec![0]));
        let epoch = story.commit(1, &MEMBERS);
        story.enter(&[2, 3], epoch);
        story.breaks(if taken { &[Clause::WrongRoster] } else { &[] });
    }
}

#[test]
fn a_join_that_was_overturned_implies_nothing() {
    let mut story = Story::new();
    let join = story.join(3, (4, 0), &[4]);
    story.remove(0, 3, &[1, 2]);
    story.seat(&[3, 4], (4, 0), SeatState::Overturned, 3);
    story.say(join, UpdateState::Refused(Refusal::StarterLostSeat));
    story.tell(3, Happening::Standing(Standing::Out));
    story.tell(4, Happening::Standing(Standing::Out));
    story.holds();
}

#[test]
fn a_join_from_set_up_is_not_taken_for_a_later_one_by_the_same_starter() {
    let mut story = Story::new();
    story.seat(&[0], (3, 0), SeatState::Standing, 0);
    let set_up = Started { id: Id(999), node: 0, command: Command::Join(3), epoch: None };
    story.say(set_up, UpdateState::Applied);
    story.remove(1, 3, &[0, 2]);
    story.wait(1);
    let again = story.join(0, (3, 1), &[]);
    story.remove(1, 0, &[2]);
    story.seat(&[0], (3, 1), SeatState::Overturned, 0);
    story.say(again, UpdateState::Refused(Refusal::StarterLostSeat));
    story.holds();
}

#[test]
fn overlapping_calls_about_one_person_each_name_their_own_seat() {
    let mut story = Story::new();
    let calls = [Command::Join(4), Command::Remove(4), Command::Join(4)].map(|c| story.start(0, c));
    let steps =
        [(0, SeatState::Standing, 5), (0, SeatState::Removed, 4), (1, SeatState::Standing, 5)];
    for (update, (generation, state, size)) in calls.into_iter().zip(steps) {
        story.seat(&[0], (4, generation), state, 0);
        story.commit(0, &[0, 1, 2, 3, 4][..size]);
        story.say(update, UpdateState::Applied);
    }
    story.enter(&[1, 2, 3, 4], story.epoch(0));
    story.holds();
}

#[test]
fn a_removal_that_waits_in_a_backup_may_end_a_later_seat_unless_what_was_signed_has_come_back() {
    for (waits, is_back) in [(true, false), (false, false), (true, true)] {
        let mut story = Story::new();
        let (before, removal) = (story.epoch(0), story.remove(0, 3, &[1, 2]));
        story.join(1, (3, 1), &[0, 2, 3]);
        story.fault(Fault::Restore(vec![0]));
        story.fault(Fault::Start(vec![0]));
        story.enter(&[0], before);
        if waits {
            story.say(removal, UpdateState::Pending);
        }
        if is_back {
            story.seat(&[0], (3, 0), SeatState::Removed, 0);
        }
        story.wait(100);
        story.seat(&MEMBERS, (3, 1), SeatState::Removed, 0);
        story.tell(3, Happening::Standing(Standing::Out));
        story.enter(&[0], story.epoch(1));
        let epoch = story.commit(0, &[0, 1, 2]);
        story.enter(&[1, 2], epoch);
        story.say(removal, UpdateState::Applied);
        story.breaks(if waits && !is_back { &[] } else { &[Clause::WrongRoster] });
    }
}
