# The log gives private messages as to everyone

**Open.** A13. Wrong answer. Found by an outside test of the app.

## How it shows

Correct the printout.

## Likely cause

`logbook/form.rs` has no case for them.

## Test

None.
