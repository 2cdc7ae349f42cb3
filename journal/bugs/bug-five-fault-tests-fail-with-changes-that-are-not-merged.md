# Five fault tests fail with changes that are not merged

**Open.** K84. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

[Those](../network-combined.md) left messages unsaved or unshown. This code passes them, and is not shown to be free of the causes.

## Likely cause

Traced only in part.

## Test

None can fail here, since those changes are not merged and the five pass. The send that was refused as busy is [K104](bug-jitter-slows-a-link-far-too-much.md), by its symptom.
