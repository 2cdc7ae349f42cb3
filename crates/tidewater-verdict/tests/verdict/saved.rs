use crate::story::*;

#[test]
fn a_message_shown_to_all_and_then_saved_breaks_nothing() {
    let mut story = Story::new();
    let message = story.send(0);
    assert!(!story.checker().drained());
    story.show(message, &[1, 2, 3]);
    assert!(!story.checker().drained(), "the acks are still on their way");
    story.report(message, DeliveryState::Saved, &[1, 2]);
    assert!(story.checker().drained());
    story.holds();
}

/// Node 2 is shown the message this long after it was reported saved.
fn saved_early(mode: Mode, ms: u64) -> Story {
    let mut story = Story::in_mode(mode);
    let message = story.send(0);
    story.show(message, &[1]);
    story.report(message, DeliveryState::Saved, &[1, 2]);
    story.wait(ms);
    story.show(message, &[2, 3]);
    story
}

#[test]
fn the_simulator_may_not_say_saved_a_moment_before_the_second_holder_has_it() {
    saved_early(Mode::Simulated, 1).breaks(&[Clause::SavedTooEarly]);
}

#[test]
fn a_real_holders_event_may_be_a_little_late_and_no_more() {
    saved_early(Mode::Processes, 250).holds();
    saved_early(Mode::Processes, 251).breaks(&[Clause::SavedTooEarly]);
}

/// The drill reads node 2's showing two seconds after "saved", and each this long after its sync.
fn read_late(saved_lag_ms: u64, shown_lag_ms: u64) -> Story {
    let mut story = Story::in_mode(Mode::Processes);
    let message = story.send(0);
    story.show(message, &[1]);
    story.wait(1000);
    story.report(message, DeliveryState::Saved, &[1, 2]);
    story.read_late(saved_lag_ms);
    story.wait(2000);
    story.show(message, &[3, 2]);
    story.read_late(shown_lag_ms);
    story
}

#[test]
fn an_event_that_was_read_late_counts_from_when_it_was_durable() {
    read_late(0, 1750).holds();
    read_late(0, 1749).breaks(&[Clause::SavedTooEarly]);
    read_late(500, 2250).holds();
    read_late(500, 2249).breaks(&[Clause::SavedTooEarly]);
}

#[test]
fn a_holder_that_dates_its_showing_before_the_send_is_not_believed() {
    read_late(0, 3000).holds();
    read_late(0, 3500).breaks(&[Clause::SavedTooEarly]);
}

#[test]
fn one_holder_in_two_lives_is_not_two_holders() {
    let mut story = Story::new();
    let message = story.send(0);
    story.show(message, &[1]);
    story.wipe(1);
    story.enter(&[1], story.epoch(0));
    story.deliver(message, &[1]);
    story.wait(1);
    story.show(message, &[2, 3]);
    story.breaks(&[Clause::SavedTooEarly]);
}

/// Node 2 is named as a holder, and shows the message only after a restart.
fn holder_killed(mode: Mode, before_the_send: bool) -> Story {
    let mut story = Story::in_mode(mode);
    if before_the_send {
        story.fault(Fault::Kill(vec![2]));
        story.wait(1);
    }
    let message = story.send(0);
    story.show(message, &[1]);
    story.fault(Fault::Kill(vec![2]));
    story.report(message, DeliveryState::Saved, &[1, 2]);
    story.wait(5000);
    story.fault(Fault::Start(vec![2]));
    story.show(message, &[2, 3]);
    story
}

#[test]
fn only_a_real_holder_that_was_running_can_be_killed_before_its_event_is_read() {
    holder_killed(Mode::Processes, false).holds();
    holder_killed(Mode::Processes, true).breaks(&[Clause::SavedTooEarly]);
    holder_killed(Mode::Simulated, false).breaks(&[Clause::SavedTooEarly]);
}

#[test]
fn a_saved_message_is_owed_after_its_sender_is_destroyed() {
    let mut story = Story::new();
    let message = story.send(0);
    story.deliver(message, &[1, 2]);
    story.fault(Fault::Destroy(vec![0]));
    assert_eq!(story.breaks(&[Clause::NeverShown]).never_shown, 1);
}

#[test]
fn an_unsaved_message_dies_with_its_senders_disk() {
    let mut story = Story::new();
    let message = story.send(0);
    story.show(message, &[1]);
    story.fault(Fault::Destroy(vec![0]));
    assert_eq!(story.holds().excused, 0);
}

#[test]
fn a_message_is_owed_to_a_member_since_removed_and_not_to_one_destroyed() {
    for destroyed in [false, true] {
        let mut story = Story::new();
        let message = story.send(0);
        story.deliver(message, &[1, 2]);
        story.remove(0, 3, &[1, 2]);
        if destroyed {
            story.fault(Fault::Destroy(vec![3]));
        }
        story.breaks(if destroyed { &[] } else { &[Clause::NeverShown] });
    }
}

#[test]
fn a_wiped_member_must_be_shown_its_messages_again() {
    for again in [false, true] {
        let mut story = Story::new();
        let message = story.send(0);
        story.deliver(message, &[1, 2, 3]);
        story.wipe(3);
        story.enter(&[3], story.epoch(0));
        story.show(message, if again { &[3] } else { &[] });
        story.breaks(if again { &[] } else { &[Clause::NeverShown] });
    }
}

#[test]
fn a_message_whose_every_disk_is_gone_is_excused() {
    let mut story = Story::new();
    let message = story.send(0);
    story.deliver(message, &[1, 2]);
    story.fault(Fault::Destroy(vec![0, 1, 2]));
    assert_eq!(story.holds().excused, 1);
}

#[test]
fn a_cut_excuses_only_if_no_member_can_forward_around_it() {
    let cut_off_from = |nodes: &[Node]| {
        let mut story = Story::new();
        story.cut(nodes, &[3]);
        let message = story.send(0);
        story.deliver(message, &[1, 2]);
        story
    };
    cut_off_from(&[0, 1]).breaks(&[Clause::NeverShown]);
    // Nodes 4 and 5 still have links to both sides, but they are no members.
    assert_eq!(cut_off_from(&[0, 1, 2]).holds().excused, 1);
}

#[test]
fn a_handover_is_caught_where_nobody_has_been_let_back() {
    let mut story = Story::new();
    let message = story.send(0);
    story.deliver(message, &[1, 2, 3]);
    let command = Command::Send(tidewater_verdict::history::Text::HANDOVER);
    story.show(Started { id: Id(999), command, ..message }, &[3]);
    story.breaks(&[Clause::OtherText]);
}

#[test]
fn other_text_and_a_message_that_nobody_sent_are_caught() {
    let mut story = Story::new();
    let message = story.send(0);
    story.deliver(message, &[1, 2]);
    let other = Command::Send(story.text());
    story.show(Started { command: other, ..message }, &[3]);
    story.show(Started { id: Id(999), command: other, ..message }, &[3]);
    assert_eq!(story.breaks(&[Clause::OtherText]).violations.len(), 2);
}

#[test]
fn a_message_whose_reply_was_lost_is_known_by_its_text() {
    let mut story = Story::new();
    let text = story.text();
    let message = story.call(0, Command::Send(text));
    story.reply(message, Outcome::Lost);
    story.tell(0, Happening::Accepted(message.message()));
    story.deliver(message, &[1, 2]);
    story.breaks(&[Clause::NeverShown]);
}

#[test]
fn a_message_with_two_members_in_reach_must_be_reported_saved() {
    let mut story = Story::new();
    let message = story.send(0);
    story.show(message, &[1, 2, 3]);
    story.breaks(&[Clause::NeverSaved]);
}

#[test]
fn a_message_that_can_never_be_saved_holds_up_those_after_it() {
    let mut story = Story::new();
    story.fault(Fault::Destroy(vec![2, 3]));
    let first = story.send(0);
    story.show(first, &[1]);
    story.join(0, (4, 0), &[1, 4]);
    let second = story.send(0);
    story.show(second, &[1, 4]);
    story.holds();
}

#[test]
fn an_accepted_message_may_not_wait_for_ever() {
    let mut story = Story::new();
    story.accept(0);
    assert!(!story.checker().drained());
    story.breaks(&[Clause::NeverSent]);
}

#[test]
fn only_a_removed_sender_may_report_a_message_unsent() {
    for removed in [false, true] {
        let mut story = Story::new();
        let message = story.accept(3);
        if removed {
            story.remove(0, 3, &[1, 2]);
        }
        story.report(message, DeliveryState::Unsent, &[]);
        story.breaks(if removed { &[] } else { &[Clause::NeverSent] });
    }
}

#[test]
fn a_joiner_whose_join_the_group_never_took_may_report_a_message_unsent() {
    let mut story = Story::new();
    let join = story.join(3, (4, 0), &[]);
    story.tell(4, Happening::Standing(Standing::Joining));
    let message = story.accept(4);
    story.remove(0, 3, &[1, 2]);
    story.say(join, UpdateState::Refused(Refusal::StarterLostSeat));
    story.tell(4, Happening::Standing(Standing::Out));
    story.report(message, DeliveryState::Unsent, &[]);
    story.holds();
}

#[test]
fn a_message_whose_whole_story_was_written_down_late_is_judged_by_its_dates() {
    let story = |call_lag_ms, second_lag_ms| {
        let mut story = Story::in_mode(Mode::Processes);
        story.wait(1000);
        let message = story.send(0);
        story.called_earlier(call_lag_ms);
        story.show(message, &[3, 1]);
        story.read_late(600);
        story.show(message, &[2]);
        story.read_late(second_lag_ms);
        story.report(message, DeliveryState::Saved, &[1, 2]);
        story.read_late(590);
        story
    };
    story(610, 600).holds();
    story(610, 0).breaks(&[Clause::SavedTooEarly]);
    // Three nodes who agree on a date from before the call are not believed.
    story(0, 600).breaks(&[Clause::SavedTooEarly]);
}

#[test]
fn a_message_may_wait_for_as_long_as_no_member_is_in_reach() {
    for (far_side, broken) in [(&[1, 2, 3][..], &[][..]), (&[1, 2], &[Clause::NeverSent])] {
        let mut story = Story::new();
        story.cut(&[0], far_side);
        story.accept(0);
        story.breaks(broken);
    }
}

#[test]
fn someone_whom_the_sender_has_removed_is_no_company_though_the_rest_never_hear_of_it() {
    for (wait_ms, broken) in [(1_000, &[][..]), (11_000, &[Clause::NeverSent])] {
        let mut story = Story::new();
        story.cut(&[0, 1], &[2, 3]);
        story.accept(0);
        story.wait(wait_ms);
        story.remove(0, 1, &[]);
        story.seat(&[1], (1, 0), SeatState::Removed, 0);
        story.tell(1, Happening::Standing(Standing::Out));
        story.breaks(broken);
    }
}

#[test]
fn company_is_whoever_was_a_member_while_in_reach() {
    // Node 4 is in reach for twenty seconds, before it joins or after.
    for (joins_first, broken) in [(false, &[][..]), (true, &[Clause::NeverSent])] {
        let mut story = Story::new();
        if joins_first {
            story.join(0, (4, 0), &[1, 2, 3, 4]);
        }
        story.cut(&[0, 4], &[1, 2, 3]);
        story.accept(0);
        story.wait(20_000);
        story.cut(&[0], &[1, 2, 3, 4]);
        if !joins_first {
            story.join(1, (4, 0), &[2, 3, 4]);
        }
        story.breaks(broken);
    }
    // Node 1 is, and is removed afterwards.
    let mut story = Story::new();
    story.cut(&[0, 1], &[2, 3]);
    story.accept(0);
    story.wait(20_000);
    story.cut(&[0], &[1, 2, 3]);
    story.remove(2, 1, &[3]);
    story.breaks(&[Clause::NeverSent]);
}

#[test]
fn someone_whom_the_sender_has_removed_is_no_company_though_a_far_side_lists_them() {
    let mut story = Story::new();
    story.cut(&[0, 1], &[2, 3]);
    story.remove(0, 1, &[]);
    story.accept(0);
    story.holds();
}

#[test]
fn text_that_was_not_yet_sealed_is_no_copy() {
    for is_sealed in [false, true] {
        let mut story = Story::new();
        let epoch = story.epoch(0);
        let draft = story.accept(0);
        story.fault(Fault::Backup(vec![0]));
        let message = Started { epoch: Some(epoch), ..draft };
        story.deliver(message, &[1, 2]);
        story.fault(Fault::Destroy(vec![1, 2]));
        story.fault(Fault::Restore(vec![0]));
        story.fault(Fault::Start(vec![0]));
        story.enter(&[0], epoch);
        story.tell(0, Happening::Accepted(if is_sealed { message } else { draft }.message()));
        story.breaks(if is_sealed { &[Clause::NeverShown] } else { &[] });
    }
}

#[test]
fn unsent_binds_only_a_life_that_kept_its_disk() {
    for keeps_its_disk in [false, true] {
        let mut story = Story::new();
        let message = Started { epoch: Some(story.epoch(3)), ..story.accept(3) };
        story.remove(0, 3, &[1, 2]);
        story.report(message, DeliveryState::Unsent, &[]);
        if !keeps_its_disk {
            story.wipe(3);
        }
        story.show(message, &[0, 1, 2]);
        story.breaks(if keeps_its_disk { &[Clause::NeverSent] } else { &[] });
    }
}
