# Word of a thief's cancellation stays with a returner

**Fixed.** I761. Wrong answer. Found by reading, while [a thief's brief](bug-a-thiefs-brief-spreads-by-a-copy.md) was mended.

## How it shows

A thief cancels an order, or takes a marker off, while someone is out. A member who has not heard of the removal adds that person, and tells them. After the heal the end is undone for all but the returner.

## Cause

A mark does not name its end's number, so no cut can judge it.

## Fix

Each mark has [a source](../passing-on.md), which the reader holds against its ledger at each look. Once that has fallen the returner is where one is who has the marked end: the order is unknown, and the marker is back, unconfirmed.
It can't say that they hold, since a mark is sent once, and may stand for a true end of the same seat too. A true end from another seat shows in its second mark, which a call-off now has as well.

Weighed on paper, and not built: to judge word by its teller's epoch and have all of it sent again after a report. That needs no bytes, but fails once no holder of the end is left.

## Cost

A mark takes about 60 bytes where it took 16, so a turn's 512 go in up to five messages. All members learn who ended something, and when.

## Tests

`present::word_of_a_thiefs_end_falls_at_a_returner_who_never_had_it`, and the two after it.
