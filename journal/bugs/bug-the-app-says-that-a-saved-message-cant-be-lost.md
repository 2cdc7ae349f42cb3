# The app says that a saved message can't be lost

**Open.** K67. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

The rows under [Loss](../../docs/known-issues.md#loss) say when it can.

## Likely cause

Its words are stronger than the promise is kept.

## Test

None.
