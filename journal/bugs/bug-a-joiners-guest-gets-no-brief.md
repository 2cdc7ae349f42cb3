# A joiner's guest gets no brief

**Fixed.** S8. Loss. Found by an outside test of the core under stress.

## How it showed

With expiry on, a joiner gets no brief once all who were there at its pinning have left. Pin it again.

## Cause

`messages/pins.rs` does not copy a copy that expires.

## Fix

A copy says how long its original has left, and is copied for that long.

## Test

`present::a_brief_that_expires_goes_from_joiner_to_joiner_and_ends_with_its_original`, and the case `seats/second_joiner_gets_no_brief`.
