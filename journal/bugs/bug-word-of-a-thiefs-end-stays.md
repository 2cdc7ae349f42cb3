# Word of a thief's cancellation stays with a returner

**Open.** I761. Wrong answer. Found by reading, while [a thief's brief](bug-a-thiefs-brief-spreads-by-a-copy.md) was mended.

## How it shows

A thief cancels an order, or takes a marker off, while someone is out. A member who has not heard of the removal adds that person, and tells them. After the heal the end is undone for all but the returner.

## Cause

A mark does not name its end's number, so no cut can judge it.

## Attempts

None. Each mark could have [a source](../passing-on.md), at about 46 bytes more.

## Test

`present::known_issue_word_of_a_thiefs_end_falls_at_a_returner_who_never_had_it`.
