# A thief who unmade and removed the other admin left the group open

**Fixed.** I220. Leak. Found by a test of the fix of I63.

## How it showed

One admin's thief took the other off the list, and removed them. After the revocation any member could add and remove, until the victim was brought back. The lost admin's replacement got no office.

## Cause

The thief's list was emptied, and the owner's was not put back: it was due only if someone on it had a seat, or all were lost.

## Fix

It is also put back if each on it is lost, or is a victim who is out. So the group stays closed.

## Cost

One update.

## Tests

`vacancies::a_thief_who_unmakes_and_removes_the_other_admin_does_not_leave_the_group_open`, and the case `losses/thief_unmakes_and_removes_an_admin`.
