# Anyone with your card can have your node call any address

**Open.** K47. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Decline the request. Anyone on a gate's Wi-Fi can also fill it from 25 addresses, which no test shows.

## Likely cause

A node takes part in a request as in any group, and a gate's guests need no credential.

## Test

`limits::known_issue_a_stranger_with_a_card_cannot_have_a_node_keep_calling_any_address`.
