# A reader that was paused shows an old position as new

**Fixed.** F6. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

Ask before you act on it.

## Cause

A position's age was counted from when it was read, though it had lain in the socket.

## Fix

A location that is read within 2 s of a stall has the stall added to its age, and is not passed on. So a fresh one can look too old until its next repeat. To drop it would lose the last position of someone who has gone off, and the sender's clock can't be trusted.

## Tests

`map::a_location_that_has_waited_for_a_paused_reader_is_no_older_than_it_looks`, and the case `map/paused_reader_shows_old_position_as_new`.
