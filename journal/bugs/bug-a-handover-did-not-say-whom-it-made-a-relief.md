# A handover did not say whom it made a relief

**Fixed.** I1203, I1204, I1205 and I1206. Wrong answers. The first three were found by outside tests, and the last by reading.

## How it showed

| | |
|---|---|
| I1203 | The third shift had an order's text, and could not list it, see its answers or call it off |
| I1204 | A member who had been held, and was handed what he had missed, could call off those orders |
| I1205 | A shift could not be handed to someone who had been a member all along: "nothing to share" |
| I1206 | A thief's handover went on making a relief after it had been marked |

## Cause

Oversight was guessed from who had ever handed anything to whom. A later joiner can't read the start of that line, and a node also hands over unasked.

## Fix

A handover's file names the orders whose oversight it gives, and its kind tells the group whether there are any. A plan lists such orders also for those who have read them. [The options](../oversight.md#which-orders-a-handover-gives).

## Cost

16 bytes for each such order, and a new kind, 31. A handover of an earlier release means what it did. Sharing with a member now makes them a relief wherever those hours have an order of the sharer's.

## Tests

`orders/third_shift_cannot_oversee_an_order`, `held_member_becomes_a_relief` and `member_cannot_be_made_a_relief` fail on 0.4.0. Five tests in `oversight`, from `the_third_shift_oversees_an_order_although_it_cannot_read_the_first_handover` on.
