# Back at its box, a phone erased what it had just written

**Fixed.** P1. Loss. Found by an outside test of the phones.

## How it showed

The app was closed for longer than messages are kept, and opened out of range. A message was erased as the line to the box opened, seconds after it was written.

## Cause

The time off is counted when the box confirms it, and was taken from every term, also from those begun since.

## Fix

The driver says how much may yet be confirmed, and every [age](../ages.md) begins that much later.

## Cost

If no box confirms it, such a message is kept that much longer. A wall clock that is behind at the writing, and put right before the box is reached, still looks like a sleep after the writing.

## Tests

`ages::time_off_that_a_phone_counts_late_ages_only_what_was_there_before`, `web/tests/own-expiry.test.js`.
