# Sharing a remainder skipped what came during the tap

**Fixed.** I28. Wrong answer. Found by an outside test of the clients.

## How it showed

A sharer tapped while a backlog was coming, on a page that was 400 ms from its node. Of 900 messages, 88 ended in no handover and no remainder.

## Cause

The app listed the remainder and then posted that list. The new handover's own remainder begins at its cursor.

## Fix

With `remainder_of` the node [lists it as it shares it](bug-sharing-a-remainder-shared-what-was-withheld.md).

A client that names `messages` still left out whatever had come since it listed them. A listing now has `listed_until`, and the remainder of a handover that is posted with it begins there.
To share those unasked would give away messages that the user has not seen, and to refuse the list would never end under a backlog.

## After a lost disk

The cursors are gone, and messages come back in any order. So one was skipped, and one that had been left out on purpose was offered. A handover now has [a note for its sharer](../lost-disks.md#a-handovers-remainder).
One of 0.3.0 has none, nor has one whose client has dropped the plan's `offered`. Those still go by the log.

## Cost

One row for such a handover, and about 290 bytes in each handover's file.

## Tests

The cases `heirs/remainder_skips_messages` and `heirs/listed_remainder_skips_a_message`.

After a lost disk: `heirs/wiped_sharers_remainder_skips_a_message` and `heirs/wiped_sharers_remainder_has_nothing_withheld`.
