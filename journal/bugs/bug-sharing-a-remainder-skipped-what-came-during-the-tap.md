# Sharing a remainder skipped what came during the tap

**Partly fixed.** I28. Wrong answer. Found by an outside test of the clients.

## How it showed

A sharer tapped while a backlog was coming, on a page that was 400 ms from its node. Of 900 messages, 88 ended in no handover and no remainder.

## Cause

The app listed the remainder and then posted that list. The new handover's own remainder begins at its cursor.

## Fix

With `remainder_of` the node [lists it as it shares it](bug-sharing-a-remainder-shared-what-was-withheld.md).

A client that names `messages` still left out whatever had come since it listed them. A listing now has `listed_until`, and the remainder of a handover that is posted with it begins there.
To share those unasked would give away messages that the user has not seen, and to refuse the list would never end under a backlog.

## What is left

After a lost disk, or for a client that drops the field, its remainder begins at the handover. A message that comes back before the handover is then not offered. One that comes back after it is.

## Cost

One row for such a handover.

## Tests

The cases `heirs/remainder_skips_messages` and `heirs/listed_remainder_skips_a_message`.

What is left: the case `heirs/wiped_sharers_remainder_skips_a_message`.
