# One memory that is run twice uses a key twice

**Open.** K45. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Two texts are then sealed under one key and nonce. Never resume a snapshot of a running node.

## Likely cause

A message's key follows from its number, and the nonce is constant.

## Test

`limits::known_issue_one_memory_that_is_run_twice_signs_no_twins`.
