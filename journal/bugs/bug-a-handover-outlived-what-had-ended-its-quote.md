# A quote held again once what had ended it had expired

**Fixed.** I270, I271. Wrong answer. Found by a reading of the fix for [a handed brief](bug-a-replaced-brief-held-again-in-a-handover.md), which an outside test of the clients had led to.

## How it showed

- I270. A brief was handed over for good, and replaced under expiry. A returner was later sent a second copy that ends it. When that expired, the relief's quote was no longer outdated.
- I271. A marker was withdrawn or taken off. A sharer who was cut off handed it over later. When the end had expired at the relief, the marker came back on the map at the next start. A withdrawn text was no longer outdated either.

## Cause

An expiring end erases the word that it has ended another message, unless the log has that one. A quote is in no log, and a handover's time runs from when it came.

## Fix

`outlived` has one rule for corrections, markers and pins. A handover that is opened lists the marks that would end its quotes. When one of those expires, the handover keeps it, until it expires itself.

Keeping every end while any handover of those hours is here was weighed and not built. Members who can't read the handover would keep IDs past their time, and those let a text be guessed.

## Cost

A row for each quoted pin, marker and expiring message, and a second pass over the quotes at each opening.

## What that left

That word was on one disk, and went with it. Now the relief also [sends a salted mark](../passing-on.md), which is kept as long as the handover.
If the end has expired on every disk before the handover is first opened, nobody is left who knows of it.

## Tests

`handed_ends::a_handed_marker_stays_off_the_map_once_its_end_has_expired`, `handed_ends::a_handed_brief_stays_replaced_once_a_copy_that_ends_it_for_a_returner_has_expired`, and the case `heirs/returner_brings_back_a_handed_brief`.
After a lost disk: `handed_ends::a_handed_marker_stays_off_the_map_after_a_wipe_too`.
