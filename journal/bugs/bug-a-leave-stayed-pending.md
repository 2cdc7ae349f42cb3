# A leave stayed pending for good

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

Someone left, and no member ever took that: all were gone, or had dropped the ledger that it was in. The word stayed *pending*. It was in 9 of 55 seeds of `churn --split`, and 2 of 16 such runs on real processes.

## Cause

A starter that is out calls an update refused if for 4 s it hears no member who holds it. A leave was exempt.

## Fix

It is exempt no more. The node stays out, and goes on asking. The word becomes *applied* as soon as a member who holds the leave is heard.

## Cost

Whoever leaves while out of reach is told *refused* until a member has heard.

## Tests

`out::a_leave_that_no_member_takes_ends_refused_and_is_applied_once_one_does`. The case that first showed it is `churn 5 1`, which is among those that the tests run.

## Attempts to break it

A second reader ran 3,600 new seeds of `churn --deaths`. No update stayed pending.
