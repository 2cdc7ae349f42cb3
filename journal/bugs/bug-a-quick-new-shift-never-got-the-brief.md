# A new shift that removed the old one at once never got the brief

**Fixed.** I325. Loss. Found by an outside test of changes of shift.

## How it showed

It did so half a second after its join, and had no brief for good.

## Cause

Holders wait 3 s or more for their turns, and someone who is out passes nothing on.

## Fix

An inviter does not wait for a turn if the group has had a brief, as it did not for a returner.

## What that left

If the inviter was cut off between its commit and that copy, the others still waited for their turns, and a removal within those seconds left no brief. Now [someone who is out says what it owed](../passing-on.md).
The gap is narrow. Two plain cuts, made as soon as another member listed the joiners, came too late, and the brief arrived. So the case has a long brief, and lets the inviter's datagrams through a few at a time.

## Cost

People who are added one by one get a copy each.

## Tests

`present::a_new_shift_that_removes_the_old_one_at_once_has_the_brief`.

`passed_briefs::a_new_shift_gets_the_brief_from_someone_whom_it_has_removed_and_passes_it_on`, and the case `seats/quick_shift_lacks_brief_of_cut_off_inviter`.
