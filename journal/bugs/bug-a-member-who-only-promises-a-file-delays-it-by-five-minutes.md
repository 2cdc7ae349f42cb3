# A member who only promises a file delays it by five minutes

**Partly fixed.** K107. Lateness. Found by a reading of the documents, the tests and the journal.

## How it showed

A source answered each request with "it is queued". The asker waited five minutes, though a neighbour had the file.

## Cause

A search asked one source at a time, and an honest one behind a thin link says the same.

## Fix

After 40 s without a piece, the asker keeps its turn there, and asks one other source every 4 s for the next piece, if it has that. Whoever gives it becomes the source. It does not do so behind a queue, and asks another place only if it is fetching from one anyway.

With 10 s, honest readers on one slow cell asked aside too, and a photo raised the p99 of text from 34 to 92 ms, which fails that test.

## What is left

A liar who is to fetch a file for its whole place. To the others it looks just like an honest one behind a heal's hundred photos. If they went round it, each would draw a copy across the full link. That is by reasoning.

## Cost

A few pieces may come twice.

## Tests

`files::a_source_who_only_promises_a_file_delays_it_by_under_a_minute`. What is left: `maps::known_issue_a_member_who_only_promises_to_fetch_a_file_for_its_place_delays_it_by_under_a_minute`.
