# A thief's brief was passed on while its removal was being dated

**Fixed.** I423. Found by an outside test of fixes.

## How it showed

A thief pinned a brief in a camp that was cut off. A member there then learnt of the removal and of a join together, with the remover out of reach. In about a third of the runs it passed the brief on to the joiner, and that copy held for everyone.

## Cause

[The fix of I76](bug-a-lost-report-undid-saved-work.md) puts off the marking for up to 4 s, to ask the remover when it signed. The first turn to pass a pin on comes after 3 s.

## Fix

While a dating is open, a node is not abreast: it passes nothing on, also as an inviter or a leaver, and refuses a handover with `NotCaughtUp`.

## Cost

A joiner's brief can come one turn later. A member who leaves within those 4 s passes nothing on.

## Tests

`present::a_thiefs_brief_is_not_passed_on_while_its_removal_is_being_dated`, over eight seeds, since the turn goes by rank.
