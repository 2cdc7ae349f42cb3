//! Messages that are offered out of turn: ahead of a missing one, or late, after those behind it.

use crate::story::*;

/// Node 3 lacks the first of two saved messages, and is offered the second ahead.
fn gap() -> (Story, Started, Started) {
    let mut story = Story::new();
    let (first, second) = (story.send(0), story.send(0));
    story.deliver(first, &[1, 2]);
    story.deliver(second, &[1, 2]);
    story.wait(20);
    story.offer_ahead(second, 3);
    (story, first, second)
}

#[test]
fn an_offer_ahead_settles_nothing_while_the_missing_message_can_be_had() {
    assert_eq!(gap().0.breaks(&[Clause::NeverShown]).never_shown, 2);
}

#[test]
fn an_offer_ahead_is_neither_out_of_order_nor_a_second_showing() {
    let (mut story, first, second) = gap();
    story.show(first, &[3]);
    story.show(second, &[3]);
    story.holds();
}

/// The first of two messages dies with all who held it. Node 2 has the second, ahead.
fn lost_predecessor() -> (Story, Started) {
    let mut story = Story::new();
    story.join(0, (4, 0), &[1, 2, 3, 4]);
    let (first, second) = (story.send(0), story.send(0));
    story.deliver(first, &[1, 4]);
    story.deliver(second, &[1, 4]);
    story.offer_ahead(second, 2);
    story.fault(Fault::Destroy(vec![0, 1, 4]));
    (story, second)
}

#[test]
fn a_lost_message_excuses_nothing_behind_it() {
    let report = lost_predecessor().0.breaks(&[Clause::NeverShown]);
    assert_eq!((report.excused, report.never_shown), (2, 1));
}

#[test]
fn an_offer_ahead_of_a_lost_message_settles_the_debt_as_backlog() {
    let (mut story, second) = lost_predecessor();
    story.wait(700);
    story.offer_ahead(second, 3);
    let report = story.holds();
    assert_eq!((report.backlog_ms.n, report.backlog_ms.max), (2, Some(0.0)));
}

#[test]
fn an_offer_ahead_of_nothing_settles_nothing() {
    let mut story = Story::new();
    let message = story.send(0);
    story.deliver(message, &[1, 2]);
    story.offer_ahead(message, 3);
    story.breaks(&[Clause::NeverShown]);
}

#[test]
fn an_offer_ahead_must_have_the_senders_text() {
    let (mut story, second) = lost_predecessor();
    let command = Command::Send(story.text());
    story.offer_ahead(Started { command, ..second }, 3);
    story.breaks(&[Clause::OtherText]);
}

#[test]
fn a_removed_member_may_not_be_given_a_later_message_out_of_turn_either() {
    for out_of_turn in [Happening::Ahead, Happening::Late] {
        let mut story = Story::new();
        story.remove(0, 3, &[1, 2]);
        let message = story.send(1);
        story.deliver(message, &[0, 2]);
        story.tell(3, out_of_turn(message.message()));
        story.breaks(&[Clause::ShownToRemoved]);
    }
}

#[test]
fn an_owed_message_that_is_handed_over_late_was_never_shown() {
    let (mut story, first, second) = gap();
    story.show(second, &[3]);
    story.tell(3, Happening::Late(first.message()));
    story.breaks(&[Clause::NeverShown]);
}
