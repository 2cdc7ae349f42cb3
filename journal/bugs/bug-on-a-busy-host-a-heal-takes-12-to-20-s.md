# On a busy host a heal takes 12 to 20 s

**Open.** K106. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

That was five runs of `split` and `storm` on real processes.

## Likely cause

Not traced. `split` took twice the processor time of 0.1.0.

## Test

`slowness::known_issue_members_on_a_busy_host_agree_ten_seconds_after_a_heal` is expected to fail. With 0.01 of a core each, which is fair by FORMAT.md, 60 members took 10.6 to 13.1 s of quiet on four of six seeds. That these have the cause of the real runs is a guess.
