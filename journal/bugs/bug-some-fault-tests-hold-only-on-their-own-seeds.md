# Some fault tests hold only on their own seeds

**Open.** K103. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

On others `large-19` is late one time in eight, `large-5` left a message unsaved on 1 of 12, and a moved member with one link took 11 s on 1 of 16.

## Likely cause

Traced only in part: in `large-19` a grown delay passes for a queue.

## Test

`slowness::known_issue_a_kept_scenario_holds_on_other_seeds_than_its_own` is expected to fail. `hub-full-of-relayed-handshakes` is late on the seeds 1, 12 and 19. `large-5` was late on four of the seeds 1 to 8, and now holds on all, probably by [the mends for spokes](../network-spokes.md). The other forms have no test.
