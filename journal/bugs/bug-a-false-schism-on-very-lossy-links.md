# At 35% loss, a member said `schism` for 24 s though there was no other side

**Fixed** [later than this was written](bug-wrong-answers-about-members.md). Wrong answer. Found by the check of the promises.

## How it showed

In the profile `harsh`, on seed 1001. Among eight updates at once, someone was removed while they and another member invited the same guest. One member then said `schism`, and entered the last epoch 24 s after the rest. It mended itself.

## Cause

It has not been traced. By reading, a peer stays a rival until its next hello, and in a schism those who seem to be strays have no say in the keys.

## Fix

None has been tried.

## Cost

None.

## Tests

None shows it. Those updates among twelve simulated members at 35% loss gave no `schism` in 300 seeds.

## Attempts to break it

None yet.
