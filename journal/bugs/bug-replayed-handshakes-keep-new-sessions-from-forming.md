# Replayed handshakes keep new sessions from forming

**Open.** K80. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

That takes over 1,000 a second, and old sessions go on. False signatures are also checked without limit.

## Likely cause

One bound covers all handshakes, and a replay can't be told before it is answered.

## Test

`limits::known_issue_replayed_openings_keep_no_new_session_from_forming`.
