# Sharing a remainder skipped what came during the tap

**Partly fixed.** I28. Wrong answer. Found by an outside test of the clients.

## How it showed

A sharer tapped while a backlog was coming, on a page that was 400 ms from its node. Of 900 messages, 88 ended in no handover and no remainder.

## Cause

The app listed the remainder and then posted that list. The new handover's own remainder begins at its cursor.

## Fix

With `remainder_of` the node [lists it as it shares it](bug-sharing-a-remainder-shared-what-was-withheld.md).

## Cost

A client that names `messages` still leaves out whatever came since it listed them.

## Tests

The case `heirs/remainder_skips_messages`. The case `heirs/listed_remainder_skips_a_message` shows what is left, and is expected to fail.
