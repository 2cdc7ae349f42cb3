# A restored member of 450 took 18 s to reach the epoch

**Partly fixed.** Lateness. Found by a developer, in random scenarios.

## How it showed

In one simulated run of `catch-up.toml`, on seed 432631 and at `73ac10d`. It had missed 500 epochs, and could write after 40 s. Half of the ten who returned took under 2 s. No other promise broke.

## Cause

It has not been traced. At `e140cfb` that seed took 4 s, so a later fix may be the cause, or only another course.

## Fix

[Six changes](../coming-back.md#hearing-450-members), after a trace of another seed.

## Cost

None.

## Tests

`returns::a_restored_and_a_wiped_member_of_two_hundred_write_in_four_seconds`. The whole run takes over ten minutes.

## Attempts to break it

None yet.

## On the next network layer

That seed was run once more, and all five promises held. The restored member was in the epoch after 10.0 s, and wrote after 28.8 s. The wiped one took 2.9 and 22 s, and the eight who had only been off 0.8 to 5.0 s, and at most 7.5 s.
The first two must hear all 450 before they write. Why the restored one reached the epoch last has not been traced.
