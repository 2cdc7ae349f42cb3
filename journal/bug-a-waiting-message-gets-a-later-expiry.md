# A message that waits while expiry is turned on expires, though it was written before

**Open.** Loss.

## How it showed

A message waited at the gate of a node that was cut off. Others chose a time meanwhile. It was sealed, shown, kept for that whole time, and erased.

## Cause

A message has the time of its epoch, and the gate wants that to be the ledger's.

## What was tried

Nothing was built. To seal it under an epoch without a time would let any member keep messages that the group has chosen to erase, by calling them old drafts.
To call it *unsent* would keep it from readers who need it now. Its sender is told of the new time.

## Cost

None.

## Tests

`expiry::known_issue_a_message_that_waits_while_expiry_is_turned_on_expires`.

## Attempts to break it

None yet.
