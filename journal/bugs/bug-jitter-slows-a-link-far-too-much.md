# Jitter slows a link far too much

**Open.** K104. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

A sender of 50 messages a second was turned away on 23 of 60 seeds, and a file gets 6 to 16% of the link. Retry a send that is refused as `busy`.

## Likely cause

Under much jitter the pace falls to a twentieth.

## Test

`links::known_issue_jitter_turns_away_no_sender_of_fifty_messages_a_second` and `links::known_issue_a_lone_file_gets_half_of_a_jittery_link` are expected to fail. The sender is now turned away on 12 of 60 seeds. The file takes 28 s, where half the link would take 8.
