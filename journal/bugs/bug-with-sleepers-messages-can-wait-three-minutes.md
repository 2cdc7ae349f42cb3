# With sleepers, messages can wait three minutes

**Open.** K99. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

That was 13 of 999 random scenarios in which half the members are [mostly asleep](../../docs/drill.md#sleepers), and links or disks fail.

## Likely cause

Not traced. Seeds 770169, 770613, 770698, 770708, 770738 and 770796 showed it.

## Test

None.
