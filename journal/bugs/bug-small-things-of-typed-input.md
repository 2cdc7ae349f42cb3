# Small things of typed input

**Fixed.** I141. Wrong answer. Found by an outside test of real work and outside formats.

## How it showed

A file `voice-30s.pdf` was called a voice note. `read` and `log` pass U+202E on to the terminal. Two rows of one name are one person, with a note, if only one says Phone only.
The app and the command line refuse `29-45.6N 095-22.2W`, `29 45.6 -95 22.2`, `Lat: …, Long: …`, `geo:`, `˚` for `°`, and a leading mark of direction.

## Cause

A voice note was told by the start of its name. Output was cleaned only of control characters. An empty cell was held to differ from none, though under Phone only and Officer it says no. Neither reader of positions knew those notations.

## Fix

A voice note also has a sound's ending. Output loses the marks that force a direction, and keeps the fence that goes round a name. Yes and no are compared as they are read.
Both readers take the six forms, and still guess nothing: a `geo:` link with a search or another datum is refused, and so is a longitude that comes first.

## Cost

Someone who is on several rows needs the yes on each.

## Tests

`web/tests/words.test.js` with `positions.json`, `two_rows_of_one_name_differ_if_only_one_says_yes`, and the case `tools/small_things_of_the_command_line`.
