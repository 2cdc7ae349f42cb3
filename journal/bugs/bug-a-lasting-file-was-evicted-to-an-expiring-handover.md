# A lasting file was left to holders whose handover expired

**Fixed.** I331, I334. Loss. Found by an outside test of changes of shift.

## How it showed

Three reliefs had been handed sixteen photos for good. Expiry was turned on, and they passed the hours on to seven others. Near their caps they evicted photos on the word of those. When the second handover expired, three saved photos were on no device.
The same came of three reliefs who deleted the group, with a fourth still to fetch the files (I334).

## Cause

Only a deletion asked for how long a relief's handover is kept, and only of those whom none of the file's own epochs lists. For a relief, that is its handover's epoch, which listed the seven.

## Fix

The first fix counted only those to whom the hours were handed for as long. But a lasting handover that left the file out counted too, and the file was lost again.
Now [keeping is a promise for a stated time](../keeping.md), and nobody counts who has not made one.

## Cost

Members who can't read a file may hold its ciphertext.

## Tests

In `shifts`, `reliefs_leave_no_lasting_file_to_those_whose_handover_expires` and `a_lasting_file_outlasts_the_short_handover_of_those_to_whom_it_was_left`, each by an eviction and by a deletion.
The layered days of `shift_swarm`, and the case `heirs/file_is_left_to_those_whose_handover_lacks_it`.
