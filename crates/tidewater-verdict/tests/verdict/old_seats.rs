//! A node may report late a second removal of someone's old seat. That says nothing of the new one.

use crate::story::*;

/// Node 0 removes node 3 and invites it again. Node 2 has yet to report the removal.
fn seated_again() -> Story {
    let mut story = Story::new();
    story.remove(0, 3, &[1]);
    story.tell(3, Happening::Standing(Standing::Out));
    story.wait(1);
    story.join(0, (3, 1), &[1, 2, 3]);
    story.tell(3, Happening::Standing(Standing::Member));
    story.wait(1);
    story
}

#[test]
fn a_member_who_is_back_has_not_lost_its_seat_by_late_news_of_the_old_one() {
    for reporter in [2, 3] {
        let mut story = seated_again();
        story.seat(&[reporter], (3, 0), SeatState::Removed, 1);
        let message = story.accept(3);
        story.report(message, DeliveryState::Unsent, &[]);
        let refresh = story.start(3, Command::Refresh);
        story.say(refresh, UpdateState::Refused(Refusal::StarterLostSeat));
        story.breaks(&[Clause::NeverSent, Clause::UntrueWord]);
    }
}

#[test]
fn a_member_who_is_restored_to_its_old_seat_loses_that_seat_again() {
    let mut story = seated_again();
    story.fault(Fault::Restore(vec![3]));
    story.fault(Fault::Start(vec![3]));
    story.enter(&[3], EpochId(0, Id(0)));
    let message = story.accept(3);
    story.seat(&[3], (3, 0), SeatState::Removed, 0);
    story.seat(&[3], (3, 1), SeatState::Standing, 0);
    story.report(message, DeliveryState::Unsent, &[]);
    story.enter(&[3], story.epoch(0));
    story.holds();
}

#[test]
fn late_news_of_a_starters_old_removal_does_not_apply_its_new_one() {
    let mut story = seated_again();
    let removal = story.start(0, Command::Remove(3));
    story.seat(&[2], (3, 0), SeatState::Removed, 0);
    story.say(removal, UpdateState::Applied);
    story.breaks(&[Clause::WrongRoster, Clause::UntrueWord]);
}

#[test]
fn late_news_of_an_old_removal_does_not_make_a_new_one_already_done() {
    let mut story = seated_again();
    let removal = story.start(1, Command::Remove(3));
    story.seat(&[2], (3, 0), SeatState::Removed, 0);
    story.say(removal, UpdateState::Refused(Refusal::AlreadyDone));
    story.breaks(&[Clause::UntrueWord]);
}

#[test]
fn a_removal_that_waited_after_a_restore_is_of_the_last_seat_that_its_starter_ended() {
    for ends_new_seat in [false, true] {
        let mut story = seated_again();
        story.fault(Fault::Restore(vec![0]));
        story.fault(Fault::Start(vec![0]));
        story.enter(&[0], EpochId(0, Id(0)));
        let removal = story.start(0, Command::Remove(3));
        story.say(removal, UpdateState::Pending);
        story.seat(&[0], (3, 0), SeatState::Removed, 0);
        story.seat(&[0], (3, 1), SeatState::Standing, 0);
        story.enter(&[0], story.epoch(1));
        story.seat(&MEMBERS, (3, 1), SeatState::Removed, 0);
        if ends_new_seat {
            let epoch = story.commit(0, &[0, 1, 2]);
            story.enter(&[1, 2], epoch);
            story.tell(3, Happening::Standing(Standing::Out));
        }
        story.say(removal, UpdateState::Applied);
        story.breaks(if ends_new_seat { &[] } else { &[Clause::WrongRoster, Clause::UntrueWord] });
    }
}

#[test]
fn a_removal_is_already_done_if_the_newest_seat_that_its_starter_knows_of_has_ended() {
    for knows_of_new_seat in [false, true] {
        let mut story = Story::new();
        story.remove(0, 3, &[1]);
        story.wait(1);
        story.join(0, (3, 1), if knows_of_new_seat { &[1, 2, 3] } else { &[1, 3] });
        story.wait(1);
        let removal = story.start(2, Command::Remove(3));
        story.seat(&[2], (3, 0), SeatState::Removed, 0);
        story.say(removal, UpdateState::Refused(Refusal::AlreadyDone));
        story.enter(&[2], story.epoch(0));
        story.breaks(if knows_of_new_seat { &[Clause::UntrueWord] } else { &[] });
    }
}

#[test]
fn a_removal_that_is_long_pending_is_not_of_the_seat_that_its_starter_ends_next() {
    let mut story = Story::new();
    let first = story.start(0, Command::Remove(3));
    story.say(first, UpdateState::Pending);
    story.seat(&MEMBERS, (3, 0), SeatState::Removed, 0);
    story.join(1, (3, 1), &[0, 2, 3]);
    story.unseat(0, (3, 1), &[1, 2]);
    story.tell(3, Happening::Standing(Standing::Out));
    story.say(first, UpdateState::Applied);
    story.holds();
}

#[test]
fn a_member_whose_old_seat_has_come_back_can_lose_it_again() {
    for has_come_back in [false, true] {
        let mut story = seated_again();
        if has_come_back {
            story.seat(&[3], (3, 0), SeatState::Standing, 1);
        }
        let message = story.accept(3);
        story.seat(&[3], (3, 0), SeatState::Removed, 0);
        story.seat(&[3], (3, 1), SeatState::Standing, 0);
        story.report(message, DeliveryState::Unsent, &[]);
        story.breaks(if has_come_back { &[] } else { &[Clause::NeverSent] });
    }
}

#[test]
fn a_reminder_that_comes_last_does_not_apply_a_removal_that_waited() {
    let mut story = seated_again();
    story.fault(Fault::Restore(vec![0]));
    story.fault(Fault::Start(vec![0]));
    story.enter(&[0], story.epoch(1));
    let removal = story.start(0, Command::Remove(3));
    story.say(removal, UpdateState::Pending);
    story.seat(&[0], (3, 1), SeatState::Removed, 0);
    story.seat(&[0], (3, 0), SeatState::Removed, 0);
    story.say(removal, UpdateState::Applied);
    story.breaks(&[Clause::WrongRoster, Clause::UntrueWord]);
}

/// Node 2 calls its removal of node 3 already done, on hearing that the old seat has ended.
fn forestall(mut story: Story) -> Story {
    let removal = story.start(2, Command::Remove(3));
    story.wait(100);
    story.seat(&[2], (3, 0), SeatState::Removed, 0);
    story.say(removal, UpdateState::Refused(Refusal::AlreadyDone));
    story.fault(Fault::Heal);
    story.enter(&[2], story.epoch(0));
    story
}

#[test]
fn a_removal_is_not_already_done_by_a_ledger_that_has_had_ten_seconds_to_hear_of_a_new_seat() {
    for is_apart in [true, false] {
        let mut story = Story::new();
        if is_apart {
            story.split(&[0, 1, 3], &[2]);
        }
        story.remove(0, 3, &[1]);
        story.wait(1);
        story.join(0, (3, 1), &[1, 3]);
        story.wait(10_000);
        forestall(story).breaks(if is_apart { &[] } else { &[Clause::UntrueWord] });
    }
}

#[test]
fn a_restored_starter_answers_for_a_new_seat_that_those_in_its_reach_know_of() {
    for is_apart in [true, false] {
        let mut story = seated_again();
        if is_apart {
            story.split(&[0, 1, 3], &[2]);
        }
        story.fault(Fault::Restore(vec![2]));
        story.fault(Fault::Start(vec![2]));
        story.enter(&[2], EpochId(0, Id(0)));
        forestall(story).breaks(if is_apart { &[] } else { &[Clause::UntrueWord] });
    }
}

/// Node 3 has a second seat, from before the split or on the other side alone.
#[test]
fn a_seat_that_only_the_other_side_of_a_schism_has_given_is_not_one_that_a_starter_could_know_of() {
    for is_before in [false, true] {
        let mut story = Story::new();
        if is_before {
            story.remove(0, 3, &[1]);
            story.join(0, (3, 1), &[1, 3]);
            story.enter(&[2], story.epoch(0));
        }
        story.wait(1);
        story.split(&[0, 1, 3], &[2]);
        if !is_before {
            story.remove(0, 3, &[1]);
            story.wait(1);
            story.join(0, (3, 1), &[1, 3]);
        }
        story.remove(0, 2, &[1, 3]);
        story.join(2, (4, 0), &[4]);
        story.remove(2, 0, &[4]);
        story.remove(2, 1, &[4]);
        story.fault(Fault::Heal);
        story.ask(2, Some(1));
        story.wait(1);
        let removal = story.start(2, Command::Remove(3));
        story.wait(100);
        story.remove(4, 3, &[2]);
        story.wait(10_000);
        story.say(removal, UpdateState::Refused(Refusal::AlreadyDone));
        let report = story.judge();
        assert_eq!(report.diagnostics.broken.contains_key(&Clause::UntrueWord), is_before);
    }
}

/// Nodes 0 and 1 have given node 3 a second seat, out of node 2's reach.
fn seated_again_elsewhere() -> Story {
    let mut story = Story::new();
    story.split(&[0, 1, 3], &[2]);
    story.remove(0, 3, &[1]);
    story.wait(1);
    story.join(0, (3, 1), &[1, 3]);
    story.wait(1);
    story
}

#[test]
fn a_removal_is_already_done_by_the_ledger_that_its_starter_has_and_not_by_one_that_it_has_left() {
    for has_left_it in [false, true] {
        let mut story = seated_again_elsewhere();
        story.seat(&[2], (3, 1), SeatState::Standing, 0);
        if has_left_it {
            story.seat(&[2], (3, 1), SeatState::Overturned, 0);
            story.seat(&[2], (3, 0), SeatState::Standing, 0);
        }
        story.wait(1);
        forestall(story).breaks(if has_left_it { &[] } else { &[Clause::UntrueWord] });
    }
}

#[test]
fn a_ledger_is_not_left_while_its_later_seat_stands() {
    let mut story = seated_again_elsewhere();
    story.seat(&[2], (3, 1), SeatState::Standing, 0);
    story.seat(&[2], (3, 0), SeatState::Standing, 0);
    story.wait(1);
    forestall(story).breaks(&[Clause::UntrueWord]);
}

#[test]
fn it_stays_so_if_its_own_user_then_invites_that_person_and_not_if_another_has() {
    for inviter in [0, 2] {
        let mut story = seated_again_elsewhere();
        let removal = story.start(2, Command::Remove(3));
        story.wait(100);
        story.seat(&[2], (3, 0), SeatState::Removed, 0);
        let join = (inviter == 2).then(|| story.start(2, Command::Join(3)));
        story.seat(&[2], (3, 1), SeatState::Standing, inviter);
        story.say(removal, UpdateState::Refused(Refusal::AlreadyDone));
        story.fault(Fault::Heal);
        story.enter(&[2], story.epoch(0));
        join.into_iter().for_each(|join| story.say(join, UpdateState::Applied));
        story.breaks(if inviter == 2 { &[] } else { &[Clause::UntrueWord] });
    }
}

/// Node 2 ends the old seat, and its user invites node 3 again, before the word on the removal.
#[test]
fn a_removal_may_be_of_an_old_seat_if_the_new_one_has_fallen_since_the_call() {
    for has_fallen in [false, true] {
        let mut story = seated_again();
        story.wait(10_000);
        let removal = story.start(2, Command::Remove(3));
        story.wait(100);
        if has_fallen {
            story.seat(&[2], (3, 1), SeatState::Overturned, 0);
            story.seat(&[2], (3, 0), SeatState::Standing, 0);
        }
        story.seat(&[2], (3, 0), SeatState::Removed, 2);
        let join = story.start(2, Command::Join(3));
        story.seat(&[2], (3, 1), SeatState::Standing, 2);
        let epoch = story.commit(2, &MEMBERS);
        story.enter(&[0, 1, 3], epoch);
        [removal, join].into_iter().for_each(|it| story.say(it, UpdateState::Applied));
        story.breaks(if has_fallen { &[] } else { &[Clause::UntrueWord] });
    }
}

#[test]
fn a_fall_that_comes_after_the_removal_of_an_old_seat_does_not_excuse_it() {
    let mut story = seated_again();
    story.wait(10_000);
    let removal = story.start(2, Command::Remove(3));
    story.wait(100);
    story.seat(&[2], (3, 0), SeatState::Removed, 2);
    story.wait(100);
    story.seat(&[2], (3, 1), SeatState::Overturned, 0);
    let join = story.start(2, Command::Join(3));
    story.seat(&[2], (3, 1), SeatState::Standing, 2);
    let epoch = story.commit(2, &MEMBERS);
    story.enter(&[0, 1, 3], epoch);
    [removal, join].into_iter().for_each(|it| story.say(it, UpdateState::Applied));
    story.breaks(&[Clause::UntrueWord]);
}
