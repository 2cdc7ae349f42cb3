//! A removal without cause overturns nobody. Its person's guests stay listed until a member holds them.

use crate::story::*;

/// Node 3 invites node 4 while the others remove node 3. After the heal both of those count.
fn with_a_doubted_guest() -> (Story, Started) {
    let mut story = Story::new();
    story.split(&[0, 1, 2], &[3, 4]);
    let join = story.join(3, (4, 0), &[4]);
    story.remove(0, 3, &[1, 2]);
    story.wait(1);
    story.fault(Fault::Heal);
    story.seat(&[3, 4], (3, 0), SeatState::Removed, 0);
    story.tell(3, Happening::Standing(Standing::Out));
    story.seat(&[0, 1, 2], (4, 0), SeatState::Standing, 3);
    story.wait(1);
    (story, join)
}

fn hold(story: &mut Story) {
    story.seat(&[0, 1, 2, 3, 4], (4, 0), SeatState::Overturned, 3);
    story.tell(4, Happening::Standing(Standing::Out));
    story.wait(5_000);
}

/// Node 0 taps for node 4, and all who are left enter an epoch that lists it.
fn tap(story: &mut Story, is_held: bool) {
    story.tap(0, &[4]);
    story.seat(if is_held { &[0, 1, 2, 4] } else { &[] }, (4, 0), SeatState::Standing, 0);
    let epoch = story.commit(0, &[0, 1, 2, 4]);
    story.enter(&[1, 2, 4], epoch);
    story.tell(4, Happening::Standing(Standing::Member));
    let join = Started { id: Id(1000), node: 0, command: Command::Join(4), epoch: None };
    story.say(join, UpdateState::Applied);
}

#[test]
fn a_held_guests_join_may_not_stay_applied() {
    for is_refused in [true, false] {
        let (mut story, join) = with_a_doubted_guest();
        hold(&mut story);
        if is_refused {
            story.say(join, UpdateState::Refused(Refusal::StarterLostSeat));
        }
        story.breaks(if is_refused { &[] } else { &[Clause::WrongRoster] });
    }
}

#[test]
fn a_tap_for_a_listed_guest_is_about_the_seat_that_an_unheard_removal_has_ended() {
    let (mut story, _) = with_a_doubted_guest();
    let removal = story.start(1, Command::Remove(4));
    story.seat(&[1], (4, 0), SeatState::Removed, 1);
    tap(&mut story, false);
    story.seat(&[0, 2, 4], (4, 0), SeatState::Removed, 1);
    story.tell(4, Happening::Standing(Standing::Out));
    let epoch = story.commit(1, &[0, 1, 2]);
    story.enter(&[0, 2], epoch);
    story.say(removal, UpdateState::Applied);
    story.holds();
}

#[test]
fn a_guest_who_was_held_and_let_in_joins_two_camps_until_it_is_removed() {
    let (mut story, _) = with_a_doubted_guest();
    hold(&mut story);
    tap(&mut story, true);
    for holder_of_its_card in [0, 2] {
        story.call(holder_of_its_card, Command::Join(4));
    }
    story.wait(11_000);
    story.cut(&[0, 1], &[2]);
    let epoch = story.commit(0, &[0, 1, 2, 4]);
    story.enter(&[1, 4], epoch);
    story.wait(11_000);
    story.cut(&[], &[]);
    story.remove(0, 4, &[1, 2]);
    story.breaks(&[Clause::DifferentWhenCalm]);
}
