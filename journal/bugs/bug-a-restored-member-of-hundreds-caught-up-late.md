# A restored member of 450 took 18 s to reach the epoch

**Open.** Lateness. Found by a developer, in random scenarios.

## How it showed

In one simulated run of `catch-up.toml`, on seed 432631 and at `73ac10d`. It had missed 500 epochs, and could write after 40 s. Half of the ten who returned took under 2 s. No other promise broke.

## Cause

It has not been traced. At `e140cfb` that seed took 4 s, so a later fix may be the cause, or only another course.

## Fix

None has been tried.

## Cost

None.

## Tests

None shows it. That run takes over ten minutes.

## Attempts to break it

None yet.
