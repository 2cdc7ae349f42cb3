# A message that was sent anew twice is unsent again after a restore

**Fixed.** I502. Wrong answer. Found by an outside check of a record of requests under faults.

## How it shows

A message becomes unsent, and a backup is made. It is sent anew, becomes unsent again, and is saved at the next try. After the restore it is offered as unsent, and sending it shows it twice.

## Likely cause

Each new ID follows from the last, and the restored node knows the message only by the one that never went out.

## Fix

The tags of all sendings of one draft begin with the same eight bytes, and any that comes back ends the offer. A first sending's tag is as it was, so stored ones hold.

## Cost

One row for each message that is sent anew.

## Tests

`unsent::a_draft_that_went_out_at_a_later_sending_is_not_offered_after_a_restore`, and the case `restores/message_sent_anew_twice_is_unsent_again`.
