# A blocked person hid a conversation that was kept

**Open.** Wrong answer. I1010. Found by an outside test.

## How it showed

Sam left a private conversation and blocked Lou, who invited him again. It became Lou's request, and so left the app's list. What Lou wrote rang once the block was lifted.

## Cause

The group was judged by its latest seat, also once that had been declined. The app's index took in texts that no other client is given.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. Once that seat has ended the group is as it was. The texts of its epochs are withheld, from the index too, until a later seat is not declined.

## Cost

None.

## Test

`consent::a_seat_that_a_block_declines_leaves_a_kept_conversation_as_it_was`. The case `consent/blocked_person_hides_a_kept_conversation`.
