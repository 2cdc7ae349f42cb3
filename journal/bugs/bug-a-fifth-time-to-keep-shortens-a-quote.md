# With five times to keep, a handover keeps some quotes too briefly

**Open.** I272. Loss. Found by a reading of [the fix for two times](bug-one-short-lived-message-took-a-handover-with-it.md), which an outside test of the clients had led to.

## How it shows

The hours have messages with five or more times to keep. The relief loses all but those with the three longest when the shortest is over. Their first readers keep them, and what is kept for good is never among them.

## Cause

One request sends at most four handovers, since each time takes a commit, and any member can write one into a header.

## Attempts

Sending one handover for each time is the attempt, and that bound is what it left. A higher bound only moves the fault. To round times up would keep a text past its own.

## Tests

The case `heirs/fifth_time_to_keep_shortens_a_quote`, which is expected to fail.
