# A joiner's guest gets no brief

**Open.** S8. Loss. Found by an outside test of the core under stress.

## How it shows

With expiry on, a joiner gets no brief once all who were there at its pinning have left. Pin it again.

## Likely cause

`messages/pins.rs` does not copy a copy that expires.

## Test

The case `seats/second_joiner_gets_no_brief`.
