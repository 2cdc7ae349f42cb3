# A wiped returner is shown again what it had deleted

**Open.** I330. Wrong answer. Found by an outside test of changes of shift.

## How it shows

Someone deletes a group, is added again, and loses their disk. The messages of their earlier seat are in their inbox again.

## Cause

How far each sender had been shown at the deletion is only on that disk. The keepsake has the seat that was given up, and counts only while that is the last.

## What might mend it

No fix was built. To hide all of that seat would also hide [what came after the deletion](bug-what-came-while-a-group-was-hidden-was-never-shown.md), which its user has never seen, and the keepsake can come after the messages have been shown. To show too much loses nothing.

## Test

The case `restores/wiped_returner_is_shown_what_it_deleted`, which is expected to fail.
