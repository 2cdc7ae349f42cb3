# A forward can say the opposite

**Fixed.** F8. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

That of an "unable" or a withdrawal loses that word. Write it yourself.

## Cause

`forwards.rs` copied only the text, position and file.

## Fix

`logbook::Act::all` says what a message does, for the log, the export, `read` and a forward. A forward has those words before its text, and a marker stays one. The text of the order that it answers is not copied, since the user has not chosen that.

## Tests

`a_forward_keeps_an_unable_a_withdrawal_and_a_markers_kind`, and the case `log/forward_drops_unable_and_withdrawal`.
