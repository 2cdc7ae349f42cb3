# One slow clock left a thief's guest in, if the notice was late or the others had been started again

**Partly fixed.** Security. Found by a tester of the fixes for revocations.

## How it showed

On real processes, one member's clock was an hour slow, and a revocation took 25 s to come. The thief's guest stayed and read on, though two members with right clocks had seen it all. So it did when that clock was put right and the two others were restarted.

## Cause

To a slow clock the notice is from the future, so that member counted back from its arrival, saw no puppet, and as a [sure witness](bug-a-clock-that-was-set-left-a-puppet-in.md) overruled the rest.
And whether a member had been there to see a join was judged by its present run.

## Fix

A member to whom a notice is from the future is no sure witness. Each entry of the diary says since when its own run had been steady.

**What is left.** A clock that is slow by less than the notice is late shows nothing, and dates the loss too late by as much as it is slow. No witness could be let overrule a member who was there, but then any member
who was cut off while the lost device rightly invited someone would put that guest out. That has not been tried.

## Cost

An entry of the diary is five bytes longer. If the officer's clock is fast, nobody is sure, so a member who was cut off may put out a rightful guest.

## Tests

`lost_devices::nor_does_one_whose_clock_stays_slow_when_the_notice_is_late`, `lost_devices::nor_does_it_if_the_others_have_been_started_again_since`.
What is left: `lost_devices::known_issue_a_puppet_goes_although_a_clock_is_slow_by_less_than_the_notice_is_late`.

## Attempts to break it

A tester ran both cases again on real processes, and then with two slow clocks, with the slow member restarted, and with the others paused or off when it heard. The puppet went in all seven runs.
But one member whose clock was 30 s fast put out a guest who had been rightly invited just before the loss, in 2 runs of 4, as an officer's slow clock does.
