# An old message of a member who was back was marked, if its remover had joined after it

**Fixed.** Wrong answer. Found by a tester of the fix that caused it.

## How it showed

On real processes, someone wrote, was removed by a later joiner, and was invited again. A wiped member was then shown that message with `after_removal`.

## Cause

[A message is now judged by its own seat's removal](bug-a-new-seat-hid-a-thiefs-mark.md), which vouches only for what its author has seen.

## Fix

For an earlier seat, another member's word that it came in time is enough if its epoch lists no remover.
It is still marked if it is fetched from its sender, or its sender has not come back. That is what the mark says: nobody has vouched for it.

## Cost

A thief who first removes its remover, and reaches a member who has not heard, is unmarked once its device is invited again, as every thief was before.

## Tests

`marks::a_member_who_is_back_is_not_marked_for_what_it_wrote_before_its_remover_joined`

## Attempts to break it

A tester had twelve members come back, on real processes, and it held. But [30 restarts](bug-a-removal-spoke-for-sixteen-random-runs.md) had messages marked all the same, which is mended.
