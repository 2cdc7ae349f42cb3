# A saved message's retry was refused after a restore and a removal

**Partly fixed.** I302. Wrong answer. Found by an outside check of a record under load.

## How it showed

For 25 s the answer was `not_a_member`, which says that nothing was sent, and then the ID.

## Cause

The ledger comes back before the messages by which a retry is known.

## Fix

While a node that has lost a disk is fetching anything in that group, a send with a retry key is `busy` instead.

## What is left

A node that has heard of its removal, and then has no member in reach, can't tell. Once its links are down it refuses again. So does one that is wiped and has yet to hear of the group, which no test shows.

## Tests

`present::a_removed_node_that_is_getting_its_messages_back_does_not_refuse_a_retry`.

What is left: the case `restores/removed_node_alone_refuses_a_retry`.
