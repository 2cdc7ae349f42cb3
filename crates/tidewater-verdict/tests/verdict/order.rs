use crate::story::*;

#[test]
fn a_senders_messages_may_not_change_places() {
    let mut story = Story::new();
    let (first, second) = (story.send(0), story.send(0));
    story.deliver(first, &[1, 2]);
    story.deliver(second, &[1, 2, 3]);
    story.show(first, &[3]);
    story.breaks(&[Clause::OutOfOrder]);
}

#[test]
fn calls_that_overlap_are_in_the_order_of_the_senders_log() {
    for follows_log in [false, true] {
        let mut story = Story::new();
        let texts = [story.text(), story.text()];
        let [a, b] = texts.map(|text| story.call(0, Command::Send(text)));
        for message in [b, a] {
            story.tell(0, Happening::Accepted(message.message()));
            story.reply(message, Outcome::Accepted(message.id));
        }
        for message in if follows_log { [b, a] } else { [a, b] } {
            story.deliver(message, &[1, 2, 3]);
        }
        story.breaks(if follows_log { &[] } else { &[Clause::OutOfOrder] });
    }
}

#[test]
fn two_lives_of_a_sender_have_no_order_if_no_holder_is_in_reach() {
    let mut story = Story::new();
    let first = story.send(0);
    story.deliver(first, &[1, 2]);
    story.split(&[0, 3], &[1, 2]);
    story.wipe(0);
    story.enter(&[0], story.epoch(1));
    let second = story.send(0);
    story.wait(1);
    story.fault(Fault::Heal);
    story.deliver(second, &[1, 2, 3]);
    story.show(first, &[3]);
    story.holds();
}

#[test]
fn a_restart_is_no_reason_to_show_a_message_twice() {
    let mut story = Story::new();
    let message = story.send(0);
    story.deliver(message, &[1, 2, 3]);
    story.fault(Fault::PowerLoss(vec![3]));
    story.fault(Fault::Start(vec![3]));
    story.show(message, &[3]);
    story.breaks(&[Clause::ShownTwice]);
}

#[test]
fn an_inbox_keeps_its_order() {
    for kept in [false, true] {
        let mut story = Story::new();
        let (a, b) = (story.send(0), story.send(1));
        story.deliver(a, &[1, 2, 3]);
        story.deliver(b, &[0, 2, 3]);
        let inbox = if kept { [a.id, b.id] } else { [b.id, a.id] };
        story.write(Entry::Inbox {
            node: 3,
            digest: inbox.into_iter().fold(Id::default(), Id::then),
        });
        story.breaks(if kept { &[] } else { &[Clause::InboxChanged] });
    }
}

#[test]
fn an_update_needs_a_last_word_unless_its_starter_lost_its_disk() {
    let mut story = Story::new();
    story.start(0, Command::Refresh);
    let undone = story.start(1, Command::Refresh);
    story.say(undone, UpdateState::Applied);
    story.say(undone, UpdateState::Pending);
    story.start(2, Command::Refresh);
    story.fault(Fault::Destroy(vec![2]));
    let updates = story.breaks(&[Clause::Unaccounted]).updates;
    assert_eq!((updates.started, updates.unaccounted, updates.orphaned), (3, 2, 1));
}

/// Node 0 starts an update, does nothing, and says this.
fn idle_word(command: Command, state: UpdateState) -> Story {
    let mut story = Story::new();
    story.wait(1);
    let update = story.start(0, command);
    story.say(update, state);
    story
}

#[test]
fn an_update_that_changed_nothing_was_not_applied() {
    let applied = |command| idle_word(command, UpdateState::Applied);
    applied(Command::Refresh).breaks(&[Clause::UntrueWord]);
    applied(Command::Join(4)).breaks(&[Clause::WrongRoster, Clause::UntrueWord]);
    applied(Command::Remove(3)).breaks(&[Clause::WrongRoster, Clause::UntrueWord]);
}

#[test]
fn a_refresh_counts_only_if_the_final_epoch_lists_a_newer_leaf() {
    for (serial_on_loser, serial_on_winner) in [(0, 0), (7, 0), (7, 7), (0, 7)] {
        let mut story = Story::new();
        let refresh = story.start(0, Command::Refresh);
        let loser = story.commit(2, &MEMBERS);
        story.enter_with(0, loser, |entry| entry.leaf_serial = serial_on_loser);
        story.commit(1, &MEMBERS);
        let winner = story.commit(1, &MEMBERS);
        story.enter(&[2, 3], winner);
        story.enter_with(0, winner, |entry| entry.leaf_serial = serial_on_winner);
        story.say(refresh, UpdateState::Applied);
        story.breaks(if serial_on_winner > 0 { &[] } else { &[Clause::UntrueWord] });
    }
}

#[test]
fn a_refusal_needs_its_reason_to_be_true() {
    use Refusal::{AlreadyDone, GroupFull, StarterLostSeat};
    let refused = |command, reason| idle_word(command, UpdateState::Refused(reason));
    refused(Command::Join(3), AlreadyDone).holds();
    refused(Command::Remove(4), AlreadyDone).holds();
    for (command, reason) in [
        (Command::Join(4), AlreadyDone),
        (Command::Remove(3), AlreadyDone),
        (Command::Refresh, AlreadyDone),
        (Command::Join(4), GroupFull),
        (Command::Refresh, StarterLostSeat),
    ] {
        refused(command, reason).breaks(&[Clause::UntrueWord]);
    }
}

#[test]
fn a_join_is_not_refused_for_a_cause_that_nobody_gave() {
    let mut story = Story::new();
    story.remove(0, 3, &[1, 2]);
    story.tell(3, Happening::Standing(Standing::Out));
    let join = story.start(1, Command::Join(3));
    story.say(join, UpdateState::Refused(Refusal::RemovedForCause));
    story.breaks(&[Clause::UntrueWord]);
}

#[test]
fn a_starter_that_is_out_speaks_of_the_groups_epochs() {
    for carried_out in [false, true] {
        let mut story = Story::new();
        let join = story.start(3, Command::Join(4));
        story.seat(&MEMBERS, (4, 0), SeatState::Standing, 3);
        story.remove(0, 3, &[1, 2]);
        story.say(join, UpdateState::Applied);
        story.tell(3, Happening::Standing(Standing::Out));
        if carried_out {
            let epoch = story.commit(0, &[0, 1, 2, 4]);
            story.enter(&[1, 2, 4], epoch);
        }
        story.breaks(if carried_out { &[] } else { &[Clause::WrongRoster, Clause::UntrueWord] });
    }
}

#[test]
fn a_starter_whose_word_and_return_are_in_one_sync_speaks_of_the_groups_epochs() {
    for carried_out in [false, true] {
        let mut story = Story::new();
        let join = story.start(3, Command::Join(4));
        story.seat(&MEMBERS, (4, 0), SeatState::Standing, 3);
        story.remove(0, 3, &[1, 2]);
        story.tell(3, Happening::Standing(Standing::Out));
        story.wait(1);
        let back = story.start(0, Command::Join(3));
        story.seat(&MEMBERS, (3, 1), SeatState::Standing, 0);
        let roster: &[_] = if carried_out { &[0, 1, 2, 3, 4] } else { &MEMBERS };
        let epoch = story.commit(0, roster);
        story.say(back, UpdateState::Applied);
        story.wait(1);
        let (kind, state) = (UpdateKind::Join(4), UpdateState::Applied);
        story.tell(3, Happening::Update { id: join.id, kind, state, epoch: None });
        story.enter(&roster[1..], epoch);
        story.tell(3, Happening::Standing(Standing::Member));
        story.breaks(if carried_out { &[] } else { &[Clause::WrongRoster, Clause::UntrueWord] });
    }
}

#[test]
fn a_join_that_a_starter_has_forgotten_and_makes_again_needs_no_new_epoch() {
    for inviter in [3, 1] {
        let mut story = Story::new();
        story.join(inviter, (4, 0), &[0, 1, 2, 3, 4]);
        story.remove(0, 3, &[1, 2, 4]);
        story.wipe(3);
        story.enter(&[3], EpochId(0, Id(0)));
        story.wait(1);
        let again = story.start(3, Command::Join(4));
        story.seat(&[3], (4, 0), SeatState::Standing, 3);
        story.tell(3, Happening::Standing(Standing::Out));
        story.say(again, UpdateState::Applied);
        story.breaks(if inviter == 3 { &[] } else { &[Clause::UntrueWord] });
    }
}

#[test]
fn a_starter_that_has_forgotten_a_join_must_make_it_again_to_say_applied() {
    let mut story = Story::new();
    story.join(3, (4, 0), &[0, 1, 2, 3, 4]);
    story.remove(0, 3, &[1, 2, 4]);
    story.wipe(3);
    story.tell(3, Happening::Standing(Standing::Out));
    story.wait(1);
    let again = story.start(3, Command::Join(4));
    story.say(again, UpdateState::Applied);
    story.breaks(&[Clause::UntrueWord]);
}

#[test]
fn a_starter_that_is_out_speaks_of_the_side_that_it_reaches() {
    for carried_out in [false, true] {
        let mut story = Story::new();
        story.cut(&[0, 1], &[2, 3]);
        story.commit(0, &MEMBERS);
        let larger = story.commit(0, &MEMBERS);
        story.enter(&[1], larger);
        let removal = story.start(3, Command::Remove(0));
        story.seat(&[2, 3], (0, 0), SeatState::Removed, 3);
        let ours = story.start(2, Command::Remove(3));
        story.seat(&[2, 3], (3, 0), SeatState::Removed, 2);
        story.commit(2, if carried_out { &[1, 2] } else { &[0, 1, 2] });
        story.say(ours, UpdateState::Applied);
        story.tell(3, Happening::Standing(Standing::Out));
        story.say(removal, UpdateState::Applied);
        story.breaks(if carried_out { &[] } else { &[Clause::WrongRoster, Clause::UntrueWord] });
    }
}

#[test]
fn a_starter_that_is_out_and_reaches_nobody_speaks_of_the_side_that_it_last_reached() {
    for carried_out in [false, true] {
        let mut story = Story::new();
        story.cut(&[0, 1], &[2, 3]);
        let removal = story.start(3, Command::Remove(0));
        story.seat(&[2, 3], (0, 0), SeatState::Removed, 3);
        let ours = story.start(2, Command::Remove(3));
        story.seat(&[2, 3], (3, 0), SeatState::Removed, 2);
        story.commit(2, if carried_out { &[1, 2] } else { &[0, 1, 2] });
        story.say(ours, UpdateState::Applied);
        story.tell(3, Happening::Standing(Standing::Out));
        story.say(removal, UpdateState::Applied);
        story.fault(Fault::Destroy(vec![2]));
        story.breaks(if carried_out { &[] } else { &[Clause::UntrueWord] });
    }
}

#[test]
fn a_starter_that_is_out_may_speak_of_a_side_whose_address_it_need_not_know() {
    for carried_out in [false, true] {
        let mut story = Story::new();
        story.cut(&[0, 1], &[2, 3]);
        story.fault(Fault::Roam { nodes: vec![2, 3], to: 0, new_address: true });
        let removal = story.start(3, Command::Remove(0));
        story.seat(&[2, 3], (0, 0), SeatState::Removed, 3);
        let ours = story.start(2, Command::Remove(3));
        story.seat(&[2, 3], (3, 0), SeatState::Removed, 2);
        story.commit(2, if carried_out { &[1, 2] } else { &[0, 1, 2] });
        story.say(ours, UpdateState::Applied);
        story.tell(3, Happening::Standing(Standing::Out));
        story.say(removal, UpdateState::Applied);
        story.breaks(if carried_out { &[] } else { &[Clause::WrongRoster, Clause::UntrueWord] });
    }
}

/// Node 3 removes node 0, which is cut off and removes everyone. Then node 3 is removed too, and
/// gives its last word. The heal comes after `meanwhile`, which says who the larger side are.
fn applied_before_a_schism(meanwhile: impl Fn(&mut Story) -> [Node; 2]) -> Story {
    let mut story = Story::new();
    story.split(&[0], &[1, 2, 3, 4, 5]);
    let removal = story.remove(3, 0, &[1, 2]);
    story.remove(1, 3, &[2]);
    story.tell(3, Happening::Standing(Standing::Out));
    story.say(removal, UpdateState::Applied);
    for other in 1..4 {
        story.remove(0, other, &[]);
    }
    story.wait(1);
    let [a, b] = meanwhile(&mut story);
    story.wait(1);
    story.fault(Fault::Heal);
    [0, a, b].into_iter().for_each(|node| story.tell(node, Happening::Standing(Standing::Schism)));
    story
}

#[test]
fn a_removal_that_the_larger_side_of_a_schism_has_carried_out_is_applied() {
    applied_before_a_schism(|_| [1, 2]).breaks(&[Clause::WrongRoster, Clause::SilentSchism]);
}

#[test]
fn a_removal_stays_applied_if_its_starter_and_its_side_have_new_addresses() {
    let story = applied_before_a_schism(|story| {
        story.fault(Fault::Roam { nodes: vec![1, 2, 3], to: 0, new_address: true });
        [1, 2]
    });
    story.breaks(&[Clause::WrongRoster, Clause::SilentSchism]);
}

#[test]
fn a_removal_stays_applied_if_its_starter_has_met_nobody_who_is_left_on_its_side() {
    let story = applied_before_a_schism(|story| {
        story.join(1, (4, 0), &[2, 4]);
        story.join(1, (5, 0), &[2, 4, 5]);
        story.seat(&[4], (0, 0), SeatState::Removed, 3);
        story.remove(4, 2, &[1, 5]);
        story.remove(4, 1, &[5]);
        [1, 2].into_iter().for_each(|node| story.tell(node, Happening::Standing(Standing::Out)));
        [4, 5]
    });
    story.breaks(&[Clause::WrongRoster]);
}

/// Only node 2 took the removal, and it is out without knowing. Neither side of the schism has it.
#[test]
fn a_removed_node_whose_address_is_lost_does_not_make_a_removal_true() {
    let mut story = Story::new();
    story.join(0, (4, 0), &[1, 2, 3, 4]);
    story.wait(11_000);
    let sides = vec![vec![0, 1], vec![2, 3], vec![4]];
    story.fault(Fault::Partition { sides, one_way: false });
    let removal = story.remove(3, 0, &[2]);
    story.remove(2, 3, &[]);
    (2..5).for_each(|other| _ = story.remove(0, other, &[1]));
    (0..4).for_each(|other| _ = story.remove(4, other, &[]));
    story.cut(&[4], &[2]);
    story.fault(Fault::Roam { nodes: vec![0, 1, 2], to: 0, new_address: true });
    story.split(&[0, 1, 3, 4], &[2]);
    [0, 1, 4].into_iter().for_each(|node| story.tell(node, Happening::Standing(Standing::Schism)));
    story.tell(3, Happening::Standing(Standing::Out));
    story.wait(11_000);
    story.fault(Fault::Roam { nodes: vec![3], to: 0, new_address: true });
    story.fault(Fault::Heal);
    story.say(removal, UpdateState::Applied);
    story.breaks(&[Clause::WrongRoster, Clause::SilentSchism, Clause::UntrueWord]);
}

#[test]
fn a_removal_is_not_made_true_by_the_smaller_side_of_a_schism() {
    for has_come in [false, true] {
        let mut story = Story::new();
        story.split(&[0, 1], &[2, 3]);
        story.remove(0, 2, &[1]);
        story.remove(0, 3, &[1]);
        let removal = story.start(3, Command::Remove(0));
        story.seat(if has_come { &[2, 3] } else { &[3] }, (0, 0), SeatState::Removed, 3);
        story.remove(2, 1, &[]);
        story.remove(2, 3, &[]);
        if has_come {
            story.commit(2, &[2]);
        } else {
            story.remove(2, 0, &[]);
        }
        story.fault(Fault::Heal);
        (0..3).for_each(|node| story.tell(node, Happening::Standing(Standing::Schism)));
        story.tell(3, Happening::Standing(Standing::Out));
        story.say(removal, UpdateState::Applied);
        story.breaks(&[Clause::WrongRoster, Clause::SilentSchism, Clause::UntrueWord]);
    }
}

#[test]
fn applied_is_untrue_of_a_join_repeated_by_a_starter_who_is_out_and_forgot_nothing() {
    let mut story = Story::new();
    story.join(3, (4, 0), &[0, 1, 2, 3, 4]);
    story.remove(0, 3, &[1, 2, 4]);
    story.tell(3, Happening::Standing(Standing::Out));
    story.wait(1);
    let again = story.start(3, Command::Join(4));
    story.say(again, UpdateState::Applied);
    story.breaks(&[Clause::UntrueWord]);
}

#[test]
fn applied_is_untrue_of_a_join_that_the_removal_of_an_earlier_seat_has_outweighed() {
    let mut story = Story::new();
    story.remove(0, 3, &[1, 2]);
    story.wait(1);
    let join = story.start(1, Command::Join(3));
    story.seat(&[1], (3, 1), SeatState::Standing, 1);
    story.wait(1);
    story.seat(&[1], (3, 0), SeatState::Removed, 2);
    story.seat(&[1], (3, 1), SeatState::Overturned, 2);
    story.say(join, UpdateState::Applied);
    assert!(story.judge().diagnostics.broken.contains_key(&Clause::UntrueWord));
}

#[test]
fn a_tap_of_someone_who_stays_listed_is_applied_although_its_starter_is_then_in_no_epoch() {
    let mut story = Story::new();
    let epoch = story.epoch(3);
    story.tap(3, &[2]);
    story.wait(1);
    story.tell(3, Happening::Standing(Standing::Joining));
    let join = Started { id: Id(1000), node: 3, command: Command::Join(2), epoch: None };
    story.say(join, UpdateState::Applied);
    story.wait(100);
    story.enter(&[3], epoch);
    story.tell(3, Happening::Standing(Standing::Member));
    story.holds();
}

#[test]
fn a_destroyed_side_does_not_make_a_word_true_once_its_starter_has_reached_the_other() {
    for (ms, broken) in [(50, &[][..]), (10_000, &[Clause::UntrueWord])] {
        let mut story = Story::new();
        story.split(&[0, 1], &[2, 3]);
        let removal = story.start(3, Command::Remove(0));
        story.seat(&[2, 3], (0, 0), SeatState::Removed, 3);
        let ours = story.start(2, Command::Remove(3));
        story.seat(&[2, 3], (3, 0), SeatState::Removed, 2);
        story.commit(2, &[1, 2]);
        story.say(ours, UpdateState::Applied);
        story.tell(3, Happening::Standing(Standing::Out));
        story.say(removal, UpdateState::Applied);
        story.fault(Fault::Destroy(vec![2]));
        story.fault(Fault::Heal);
        story.wait(ms);
        story.cut(&[0, 1], &[3]);
        story.breaks(broken);
    }
}

#[test]
fn a_new_life_keeps_order_with_the_messages_that_it_had_got_back_or_that_a_member_in_reach_held() {
    for (got_back_first, is_in_reach) in [(false, false), (true, false), (false, true)] {
        let mut story = Story::new();
        let first = story.send(0);
        story.deliver(first, &[1, 2]);
        if !is_in_reach {
            story.split(&[0, 3], &[1, 2]);
        }
        story.wipe(0);
        story.enter(&[0], story.epoch(1));
        if got_back_first {
            story.tell(0, Happening::Accepted(first.message()));
        }
        let second = story.send(0);
        story.wait(1);
        story.fault(Fault::Heal);
        story.tell(0, Happening::Accepted(first.message()));
        story.deliver(second, &[1, 2, 3]);
        story.show(first, &[3]);
        story.breaks(if got_back_first || is_in_reach { &[Clause::OutOfOrder] } else { &[] });
    }
}

/// Node 3 has heard neither of the first join nor of its own removal.
#[test]
fn a_second_join_of_one_seat_by_a_starter_who_is_out_is_applied() {
    let mut story = Story::new();
    story.join(0, (4, 0), &[1, 2, 4]);
    story.remove(0, 3, &[1, 2, 4]);
    story.wait(1);
    let second = story.start(3, Command::Join(4));
    story.seat(&[3], (4, 0), SeatState::Standing, 3);
    story.wait(100);
    story.tell(3, Happening::Standing(Standing::Out));
    story.say(second, UpdateState::Applied);
    story.holds();
}

#[test]
fn such_a_join_is_not_applied_if_it_can_have_reached_nobody() {
    let mut story = Story::new();
    story.split(&[3], &[0, 1, 2, 4]);
    story.join(0, (4, 0), &[1, 2, 4]);
    story.remove(0, 3, &[1, 2, 4]);
    story.wait(1);
    let second = story.start(3, Command::Join(4));
    story.seat(&[3], (4, 0), SeatState::Standing, 3);
    story.wait(100);
    story.tell(3, Happening::Standing(Standing::Out));
    story.say(second, UpdateState::Applied);
    story.wait(100);
    story.fault(Fault::Heal);
    story.breaks(&[Clause::UntrueWord]);
}

/// The story of a second join, in which node 3 `knows` of the first, and `gives` the seat or not.
fn second_join(knows: bool, gives: bool) -> Story {
    let mut story = Story::new();
    story.join(0, (4, 0), &[1, 2, 4]);
    story.seat(if knows { &[3] } else { &[] }, (4, 0), SeatState::Standing, 0);
    story.remove(0, 3, &[1, 2, 4]);
    story.wait(1);
    let second = story.start(3, Command::Join(4));
    story.seat(&[3], (4, 0), SeatState::Standing, if gives { 3 } else { 0 });
    story.wait(100);
    story.tell(3, Happening::Standing(Standing::Out));
    story.say(second, UpdateState::Applied);
    story
}

#[test]
fn such_a_join_is_not_applied_if_its_starter_knew_of_the_first() {
    second_join(false, true).holds();
    second_join(true, true).breaks(&[Clause::UntrueWord]);
}

#[test]
fn such_a_join_is_not_applied_if_its_starter_never_gave_the_seat() {
    second_join(false, false).breaks(&[Clause::UntrueWord]);
}

#[test]
fn such_a_join_is_not_applied_if_the_group_ends_without_the_joiner() {
    let mut story = second_join(false, true);
    story.seat(&[0, 1, 2], (4, 0), SeatState::Overturned, 0);
    let without = story.draft(0, &[0, 1, 2]);
    story.enter(&[0, 1, 2], without);
    story.tell(4, Happening::Standing(Standing::Out));
    let report = story.judge();
    assert!(report.to_string().contains("node 3 started Join(4)"), "{report}");
}

#[test]
fn a_removal_by_someone_unknown_must_be_one_that_was_asked_for() {
    let told_of = |person| {
        let mut story = Story::new();
        story.remove(0, 3, &[1, 2, 3]);
        story.wait(1);
        story.seat(
            &[2],
            (person, 0),
            SeatState::Removed,
            tidewater_verdict::history::UNKNOWN_REMOVER,
        );
        story
    };
    told_of(3).holds();
    assert!(told_of(1).judge().diagnostics.broken.contains_key(&Clause::UntrueWord));
}

#[test]
fn a_removal_is_superseded_only_by_its_own_starters_later_invitation() {
    for (inviter, is_later) in [(0, true), (1, true), (0, false)] {
        let mut story = Story::new();
        let invite = |story: &mut Story| {
            let join = story.start(inviter, Command::Join(3));
            story.say(join, UpdateState::Refused(Refusal::AlreadyDone));
        };
        (!is_later).then(|| invite(&mut story));
        let removal = story.start(0, Command::Remove(3));
        is_later.then(|| invite(&mut story));
        story.say(removal, UpdateState::Refused(Refusal::Superseded));
        story.breaks(if inviter == 0 && is_later { &[] } else { &[Clause::UntrueWord] });
    }
}
