# Some fault tests hold only on their own seeds

**Open.** K103. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

On others `large-19` is late one time in eight, `large-5` left a message unsaved on 1 of 12, and a moved member with one link took 11 s on 1 of 16.

## Likely cause

Traced only in part: in `large-19` a grown delay passes for a queue.

## Test

None.
