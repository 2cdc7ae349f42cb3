# One member's clock was put right after a theft, and the thief's guest stayed in for everyone

**Partly fixed.** Security. Found by a tester of the operator's tools.

## How it showed

A member's clock was a day slow when a thief invited someone, and was put right before the revocation. The lost device went, and its guest stayed and read on, though another member had seen it all by a right clock.

## Cause

The first member's diary now dated the join a day before the loss. So it saw no puppet, recorded the revocation first, as a witness, and that overruled the other's diary.

## Fix

A record now says whether its witness is *sure*: it has run since before the loss, and its wall clock has kept pace with the other. An unsure one still settles the matter for a member who was away, and no longer for one who was there:
who had run steadily since before the loss, or for a minute, when it took the join.

**What is left.** If every member's clock is put forward, or the others took the join within a minute of a start, the guest stays. To a node, a clock that is put forward while it is off or asleep looks like time that has passed.
To count running time alone would put out yesterday's guests of any group whose devices are off at night.

## Cost

A member who ran on behind a split now removes a rightful guest if every witness has been off or asleep since the loss. That takes another invitation. A record has a third value.

## Tests

`lost_devices::a_member_whose_clock_is_put_right_after_a_theft_keeps_no_puppet_in` failed before. `lost_devices::so_it_does_if_every_witness_has_been_off_since_the_loss` holds that an unsure witness still counts.
What is left is `lost_devices::known_issue_a_puppet_goes_although_every_members_clock_is_put_forward_after_the_theft`.

## Attempts to break it

A tester broke it on real processes: if the members with right clocks restart between the theft and the revocation, they no longer count as having been there, and the guest stays. Without that restart it held.
What that tester found has [a file of its own](bug-a-slow-clock-and-a-late-notice-left-a-puppet-in.md).
