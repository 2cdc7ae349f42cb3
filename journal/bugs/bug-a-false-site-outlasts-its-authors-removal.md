# A false site outlasts its author's removal

**Fixed.** K81. Hang. Found by a reading of the documents, the tests and the journal.

## How it showed

A member claimed two camps for one site, and was removed. Half an hour later each message still crossed their thin link many times.

## Cause

A site went before any survey, and only a node that read another site could contradict it.

## Fix

A node that has read no site in this run, and is said to be at one, disowns it once any member has lost a seat. Labels now have eras, and a site goes before a survey only within one. The disowning is a claim of the next era, so the rule is still a maximum, and all maps agree. All who disown one site come into one place, which is then surveyed as any other.

Each speaks only for itself. If one spoke for the whole site, a single node that had lost its setting would undo a true one.

## Cost

One claim for each member of the false site, about one a second. A node that starts after the removal stays at the false site until the next. Labels that leap remain [K82](bug-a-tampered-member-can-keep-a-joiner-or-a-place-waiting.md).

## Test

`maps::a_false_site_is_undone_by_a_check`.
