# An officer and one member can read anyone's history

**Open.** K43. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

That person is put out by it, and every member is shown both names. No node can tell it from a true replacement.

## Likely cause

A replacement takes only an officer's notice and one member's confirmation.

## Test

None.
