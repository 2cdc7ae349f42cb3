# A handover's retry was refused after a lost disk

**Fixed.** I71. Wrong answer. Found by an outside test of fixes.

## How it showed

A member left, the sharer lost its disk, and its retry got `bad_retry_key`. It was a regression of [stewards](bug-a-replacement-cannot-open-a-handover.md).

## Cause

Stewards are among the members of the moment, and their keys were part of the message's ID.

## Fix

With a retry key the ID leaves those keys out. Handovers of earlier releases have none, and keep their IDs.

## Tests

The case `restores/handovers_retry_is_refused`. The second implementation lacked the rule at first, and no vector showed that. Both now make `handover_ids`.
