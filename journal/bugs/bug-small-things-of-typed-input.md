# Small things of typed input

**Partly fixed.** I141. Wrong answer. Found by an outside test of real work and outside formats.

## How it showed

A file `voice-30s.pdf` was called a voice note. `read` and `log` pass U+202E on to the terminal. Two rows of one name are one person, with a note, if only one says Phone only.
The app and the command line refuse `29-45.6N 095-22.2W`, `29 45.6 -95 22.2`, `Lat: …, Long: …`, `geo:`, `˚` for `°`, and a leading mark of direction.

## Cause

A voice note was told by the start of its name. The other causes have not been looked for.

## Fix

A voice note also has a sound's ending. No fix of the rest has been tried.

## Tests

`web/tests/words.test.js`, and for the rest the case `tools/small_things_of_the_command_line`.
