# After a ruling an outsider was asked about the victim for good

**Fixed.** I60. Stuck. Found by an outside test of fixes.

## How it showed

Someone was wrongly revoked, and gave up her seat among outsiders. After the ruling an outsider's messages waited for a tap in each new group with her, even after `found`.

## Cause

The fix of Z6 forgot a revocation only when a colleague gave the seat back, and that of K42 records one just where there is no colleague.

## Fix

`found` forgets it too. Until the user runs that, each group costs a tap: such a node hears of no ruling. After a lost disk it has to be run again.

## Tests

The case `losses/ruled_victim_is_in_question_for_good`. Since I64 the outsider adds her by hand there, as she is not offered.
