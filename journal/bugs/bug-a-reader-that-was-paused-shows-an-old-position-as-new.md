# A reader that was paused shows an old position as new

**Open.** F6. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

Ask before you act on it.

## Likely cause

A position's age is counted from when it is read.

## Test

The case `map/paused_reader_shows_old_position_as_new`.
