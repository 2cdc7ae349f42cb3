# A saved message's retry was refused after a restore and a removal

**Fixed.** I302. Wrong answer. Found by an outside check of a record under load.

## How it showed

For 25 s the answer was `not_a_member`, which says that nothing was sent, and then the ID.

## Cause

The ledger comes back before the messages by which a retry is known.

## Fix

A node that is out and has lost a disk says `busy` to a key that is no first try, until it is level with a member who has been there as long as itself.
The first fix said so only while it was fetching, and refused again once its links were down.

## Cost

With no such member in reach, it says `busy` for good. A wiped node that has yet to hear of the group says that it knows none.

## Tests

In `present`: `a_removed_node_that_is_getting_its_messages_back_does_not_refuse_a_retry` and `a_removed_node_that_is_cut_off_from_its_lost_messages_refuses_only_first_tries`. The case `restores/removed_node_alone_refuses_a_retry`.
