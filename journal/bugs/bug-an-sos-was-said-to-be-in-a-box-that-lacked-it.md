# An SOS was said to be in a box that lacked it

**Fixed.** Wrong answer. I1173. Found by an outside test.

## How it showed

The other members had been added while they were off, and had no mail keys. The caller was told that the box had her SOS. So she was after her node had found that box closed.

## Cause

The answer came from the writer's own inventory, which lists what it has, and not what it has enclosed. A closed box's record was kept.

## Fix

A node notes each message of its own as it is sealed into a bundle, or read in another member's, and answers from that once the box has taken all. It forgets that when it finds the box closed.

## Cost

The row of I1171. A message that another member has left there is not noticed to be dropped until one of this node's own bundles is.

## Tests

In `mail::custody`: `a_message_that_could_be_sealed_to_nobody_is_not_said_to_be_in_a_box`, `a_message_is_still_said_to_be_in_a_box_after_its_senders_restart_and_not_once_that_is_closed`.
