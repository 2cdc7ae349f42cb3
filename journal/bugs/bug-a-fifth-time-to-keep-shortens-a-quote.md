# With five times to keep, a handover keeps some quotes too briefly

**Fixed.** I272. Loss. Found by a reading of [the fix for two times](bug-one-short-lived-message-took-a-handover-with-it.md), which an outside test of the clients had led to.

## How it shows

The hours have messages with five or more times to keep. The relief loses all but those with the three longest when the shortest is over. Their first readers keep them, and what is kept for good is never among them.

## Cause

One request sends at most four handovers, since each time takes a commit, and any member can write one into a header.

## Fix

No quote is given a shorter time than its own. A request with more times than the bound is refused with `too_many_times_to_keep`, and sends nothing. The bound is eight, so that few meet it.
To round times up would keep a text past its own.

## Tests

The cases `heirs/fifth_time_to_keep_shortens_a_quote` and `heirs/ninth_time_to_keep_is_refused`.
