# A thief's brief spreads by a member's copy

**Open.** I73. Wrong answer. Found by an outside test of fixes.

## How it shows

A member who has not heard of a removal takes the thief's brief, and adds someone. After the heal that brief is everyone's. A thief's marker that such a member hands over stays on the joiner's map.

## Cause

The copy for the joiner is in the member's name, and nothing ties it to its original's mark.

## Fix

None was built. By reasoning only: members could ignore a copy whose original is marked. But the joiner lacks the original, and has the true brief as replaced for good, so it would differ from the rest. It needs a new word that takes a copy back.

## Tests

The case `losses/thiefs_brief_spreads_by_a_copy`, which is expected to fail.
