# One member's clock was put right after a theft, and the thief's guest stayed in for everyone

**Partly fixed.** Security. Found by a tester of the operator's tools.

## How it showed

A member's clock was a day slow when a thief invited someone, and was put right before the revocation. The lost device went, and its guest stayed and read on, though another member had seen it all by a right clock.

## Cause

The first member's diary now dated the join a day before the loss. So it saw no puppet, recorded the revocation first, as a witness, and that overruled the other's diary.

## Fix

A record now says whether its witness is *sure*: it has run since before the loss, and its wall clock has kept pace with the other. An unsure one still settles the matter for a member who was away, and no longer for one who was there:
who had run steadily since before the loss, or for a minute, when it took the join.

That left the guest in if every member's clock was put forward. To a node, a clock that is put forward looks like time spent off or asleep, so only the time for which it has run is certain to have passed.
A node now saves when it has run, and goes through its diary a second time, counting back by running time alone. Whoever is a puppet only then is a *suspect*. The node seals nothing, is no witness, and asks its user.
Any witness's record ends the question. So does one user's answer, since that member then records the loss as a witness.

Random thefts then showed two holes in that. A suspect who was the only admin could not be removed, so now any member may remove one. And a member who had joined after the suspect wrote to it, so now
whoever is asked says so in its record, and later members wait too. Until that record comes, some 2 s, they know no better than any later member.

To remove suspects unasked was not chosen. A group that was founded yesterday on the lost device, and whose devices were all off at night, would lose most of its members.

## Cost

A member who ran on behind a split now removes a rightful guest if every witness has been off or asleep since the loss. That takes another invitation. A record has a third value.
If no witness in reach has run steadily for long enough, each guest whom the lost device invited within that much running time takes a tap, and messages wait for it. In a group that is younger than that nobody is a witness, and each member answers for itself.
While a witness is asked, a later member is asked about all the lost device's other guests. A record has a fourth value, in wire format 9. A node that keeps a diary writes a small row every ten minutes, and more often after a start or a deed. A diary is kept for 28 days of running time.

## Tests

`lost_devices::a_member_whose_clock_is_put_right_after_a_theft_keeps_no_puppet_in` failed before. `lost_devices::an_earlier_guest_is_kept_if_every_witness_has_been_off_since_the_loss` holds that an unsure witness still counts.
`lost_devices::a_puppet_reads_nothing_and_goes_at_one_tap_although_every_members_clock_is_put_forward` and `lost_devices::a_guest_of_the_evening_before_stays_for_all_at_one_members_tap` failed before the second fix.
`lost_devices::nobody_is_asked_about_a_guest_who_came_before_the_loss_by_running_time_alone` holds that a night alone costs no tap.
The two holes are `lost_devices::a_puppet_that_is_the_only_admin_goes_at_one_tap_although_every_clock_is_put_forward` and `lost_devices::a_later_member_waits_too_while_an_earlier_one_is_asked`.
With every clock put forward it still takes a tap: `known_issue_a_puppet_goes_although_every_members_clock_is_put_forward_after_the_theft`.

## Attempts to break it

A tester broke it on real processes: if the members with right clocks restart between the theft and the revocation, they no longer count as having been there, and the guest stays. Without that restart it held.
What that tester found has [a file of its own](bug-a-slow-clock-and-a-late-notice-left-a-puppet-in.md). Nobody else has tried the suspects yet.
In 1,000 new simulated thefts, with clocks, enrolment, admins, restarts and late notices drawn at random, the puppet went, and read nothing that was written 25 s after the notice. No test repeats those.
With the question to the users, a tester tried a suspect who is the only admin, a later member, and restarts, on real processes. It held in 3 runs.
