//! Calls that a node turns down.

use crate::story::*;

const TURNED_AWAY: &[Clause] = &[Clause::TurnedAway];

fn reject(story: &mut Story, node: Node, command: Command, code: &str) -> Started {
    let call = story.call(node, command);
    story.reply(call, Outcome::Rejected(code.into()));
    call
}

fn busy_send(node: Node) -> (Story, Started) {
    let mut story = Story::new();
    let text = story.text();
    let send = reject(&mut story, node, Command::Send(text), "busy");
    story.wait(250);
    (story, send)
}

#[test]
fn a_send_that_is_taken_at_a_later_try_waits_from_when_it_was_first_due() {
    let (mut story, send) = busy_send(0);
    assert!(!story.checker().drained());
    let is_call = |record: &&Record| matches!(record.1, Entry::Call(_));
    story.write(story.records.iter().find(is_call).unwrap().1.clone());
    story.reply(send, Outcome::Accepted(send.id));
    story.deliver(send, &[1, 2, 3]);
    assert!(story.checker().drained());
    let report = story.holds();
    assert_eq!((report.turned_away, report.shown_ms.p50), (1, Some(250.0)));
}

#[test]
fn a_running_members_send_may_not_be_turned_away_to_the_end() {
    busy_send(0).0.breaks(TURNED_AWAY);
}

#[test]
fn a_send_is_given_up_with_its_process_or_its_seat_and_not_for_a_pause() {
    let (mut killed, _) = busy_send(3);
    killed.fault(Fault::Kill(vec![3]));
    killed.fault(Fault::Start(vec![3]));
    killed.holds();

    let (mut removed, _) = busy_send(3);
    removed.remove(0, 3, &[1, 2]);
    removed.tell(3, Happening::Standing(Standing::Out));
    removed.holds();

    let (mut paused, _) = busy_send(3);
    paused.fault(Fault::Pause(vec![3]));
    paused.fault(Fault::Resume(vec![3]));
    paused.breaks(TURNED_AWAY);
}

#[test]
fn an_update_may_never_be_turned_away_for_load() {
    let mut story = Story::new();
    reject(&mut story, 0, Command::Refresh, "busy");
    story.breaks(TURNED_AWAY);
}

#[test]
fn a_node_may_plead_that_it_has_no_seat_only_if_that_is_so() {
    for is_removed in [false, true] {
        let mut story = Story::new();
        if is_removed {
            story.remove(0, 3, &[1, 2]);
            story.tell(3, Happening::Standing(Standing::Out));
        }
        let text = story.text();
        reject(&mut story, 3, Command::Send(text), "not_a_member");
        reject(&mut story, 3, Command::Refresh, "not_a_member");
        let report = story.breaks(if is_removed { &[] } else { TURNED_AWAY });
        assert_eq!(report.violations.len(), if is_removed { 0 } else { 2 });
    }
}

#[test]
fn a_small_group_is_not_full() {
    let mut story = Story::new();
    reject(&mut story, 0, Command::Join(4), "group_full");
    story.breaks(TURNED_AWAY);
}
