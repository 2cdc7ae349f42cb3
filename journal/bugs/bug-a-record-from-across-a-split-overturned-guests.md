# A revocation that was recorded on an old ledger put out the lost device's rightful guests, and nobody was offered them

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

A member was cut off while a guest was invited. It heard of the inviter's revocation before it had the ledger, as it does if the officer is on its side. After the heal that guest was overturned for everyone, and on no list.

## Cause

A record is a removal, and so overturns the joins that it has not seen. That is what stops a thief's guests, so it stays. But those who fell by an honest record passed for rightly gone.

## Fix

Each member who was there at the loss, and knows such a guest to be rightful, is offered them, like a victim of the thief.

## Cost

A tap. The guest lacks what is written until then.

## Tests

`lost_devices::a_rightful_guest_who_falls_by_a_record_from_across_a_split_is_offered`, and `lost_devices::a_thiefs_guest_who_falls_so_is_not_offered_to_a_later_member`. That one passed with the first form of the fix too, so only a tester's script shows its case.
`lost_devices::the_guest_of_someone_who_is_removed_in_the_same_split_is_not_offered_with_that_one` failed with that form, which went by the last removal and not by who had invited whom.

## Attempts to break it

A tester ran the first case twice on real processes, and both witnesses were offered both guests.
But a member who had joined or been wiped since the loss was offered the thief's own guest, who was let in and read (4 of 4). And if the recorder also removed a third person in the split, either nobody was offered (removed after the record, 2 of 2), or that person's guest was too (before it, 2 of 2).
With the mended code the thief's guest was offered to nobody in 7 runs of 7: with a member who had joined or been wiped since, was off or had restarted, and with a guest of that guest. With a third person removed, before the record or after it, both witnesses were offered the rightful guest and nobody else (4 of 4).
