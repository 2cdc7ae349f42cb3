# A message was reported as sent after a removal, and the removed member read it

**Open.** K20. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

That was once, on [changes that are not merged](../twelve-thousand.md#the-runs). It may be a false alarm of the verdict, and this code is not shown to be free of it.

## Likely cause

By reading, the verdict can take the time of *saved* for that of sealing when a call is written down late. That is not proved of this run.

## Test

None.
