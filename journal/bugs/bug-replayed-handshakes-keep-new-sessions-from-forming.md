# Replayed handshakes keep new sessions from forming

**Partly fixed.** K80. Hang. Found by a reading of the documents, the tests and the journal.

## How it showed

One opening, replayed from many addresses, took all 1,000 answers of each second.

## Cause

One bound covered all handshakes.

## Fix

An opening that has come another way already gets at most half of them, and is the first to be forgotten.

Anyone with a card can make different ones. Against those it would take a cookie, and so one more round trip in each handshake under load; on one radio link the flooder can answer that too.

## Cost

None.

## Tests

`limits::replayed_openings_keep_no_new_session_from_forming`. What is left: `limits::known_issue_thousands_of_different_openings_keep_no_new_session_from_forming`.
