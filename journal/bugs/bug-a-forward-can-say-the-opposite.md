# A forward can say the opposite

**Open.** F8. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

That of an "unable" or a withdrawal loses that word. Write it yourself.

## Likely cause

`forwards.rs` copies only the text.

## Test

The case `log/forward_drops_unable_and_withdrawal`.
