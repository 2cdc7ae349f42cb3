# Some records are on one disk only

**Open.** K10. Loss. Found by a reading of the documents, the tests and the journal.

## How it shows

ICS 214 marks, retry keys of updates, an officer's list of people and up to 3 h of read marks go with a lost disk. So do blocks, acceptances and deletions that had reached no trustee. Print the log at the end of each shift.

## Likely cause

No other node is given them, or not at once.

## Test

None.
