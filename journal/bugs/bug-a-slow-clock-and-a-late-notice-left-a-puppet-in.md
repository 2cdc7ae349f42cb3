# One slow clock left a thief's guest in, if the notice was late or the others had been started again

**Partly fixed.** Security. Found by a tester of the fixes for revocations.

## How it showed

On real processes, one member's clock was an hour slow, and a revocation took 25 s to come. The thief's guest stayed and read on, though two members with right clocks had seen it all. So it did when that clock was put right and the two others were restarted.

## Cause

To a slow clock the notice is from the future, so that member counted back from its arrival, saw no puppet, and as a [sure witness](bug-a-clock-that-was-set-left-a-puppet-in.md) overruled the rest.
And whether a member had been there to see a join was judged by its present run.

## Fix

A member to whom a notice is from the future is no sure witness. Each entry of the diary says since when its own run had been steady.

A clock that is slow by less than the notice is late shows nothing, so that member still called itself sure. Now no witness overrules a member who took the join as it came, and before the notice.
One right clock among those who were there is enough. If that member is no admin and the others refuse its removal, its user and theirs are asked, and an admin can remove the guest, or each can let it stay.

**What is left has no fix.** Take two histories. In one, all clocks are right, a guest is invited five minutes before the loss, and the notice is five minutes on its way. In the other, the members' clocks are five minutes slow,
the thief invites the guest, and the notice is ten minutes on its way. Each member gets the same bytes at the same readings of both its clocks. The guest must stay in the first, and go in the second.
That holds for any slowness, even if the notice seems to come at once. So to ask wherever it may be so is to ask every member about every guest of every lost device, and the promise that earlier guests stand would be gone.
The officer has that tap already: a longer `--since`.

**Nor has the converse.** One member's clock is ten minutes ahead of another's, and by it the guest came after the loss. Either it is fast and the notice came at once, or the other is slow and the notice took ten minutes.
Neither can tell, and more members would only be a vote. The guest is put out, and the price is an invitation.

## Cost

An entry of the diary is five bytes longer. If the officer's clock is fast, nobody is sure, so a member who was cut off may put out a rightful guest.
A member whose clock is fast now does so even if a witness is heard first. So does one who ran on behind a split in which the lost device had a guest, if that healed between the loss and the notice.
In a group with admins, either costs each member a tap in place of that. So can any member who pretends to be one of them, for 14 days after a loss.

## Tests

`lost_devices::a_clock_that_stays_slow_keeps_no_puppet_in_when_the_notice_is_late`, `lost_devices::a_clock_that_is_put_right_keeps_no_puppet_in_although_the_others_have_restarted_since`.
`lost_devices::a_puppet_goes_although_a_clock_is_slow_by_less_than_the_notice_is_late` and `lost_devices::members_whose_clocks_differ_on_a_guest_are_asked_and_an_admin_can_remove_it` failed before the second fix.
`lost_devices::one_answer_from_each_is_enough_though_no_witness_has_spoken` holds that the asking ends.
What is left: `lost_devices::known_issue_a_puppet_goes_although_every_clock_is_as_slow_as_the_notice_is_late` and `lost_devices::known_issue_a_members_fast_clock_puts_out_no_earlier_guest`.

## Attempts to break it

A tester ran both cases again on real processes, and then with two slow clocks, with the slow member restarted, and with the others paused or off when it heard. The puppet went in all seven runs.
But one member whose clock was 30 s fast put out a guest who had been rightly invited just before the loss, in 2 runs of 4, as an officer's slow clock does. Nobody has tried the second fix yet.

## Since losses are dated in the ledger

A fast clock costs a tap: `lost_devices::a_members_fast_clock_costs_an_earlier_guest_one_tap`. Slow clocks all round stay. [The design](../dated-losses.md).
