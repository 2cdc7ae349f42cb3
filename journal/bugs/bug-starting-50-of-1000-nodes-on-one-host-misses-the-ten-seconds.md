# Starting 50 of 1,000 nodes on one host misses the ten seconds

**Open.** K92. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

Messages wait [for seconds](../../docs/performance.md#steady-chat) too. Start a few at a time.

## Likely cause

The host stalls, and [the rule for stalls](../real-processes.md#a-mass-restart) was taken out.

## Test

`slowness::known_issue_many_who_start_together_on_a_busy_host_agree_and_send_in_ten_seconds` is expected to fail. Half of 60 start with 0.006 of a core each, which is fair by FORMAT.md. The slower of agreeing and saving took 11 to 15 s on three of four seeds. It has no shared disk, and that it has the cause of the real runs is a guess.
