# A lasting file was left to holders whose handover expired

**Partly fixed.** I331, I334. Loss. Found by an outside test of changes of shift.

## How it showed

Three reliefs had been handed sixteen photos for good. Expiry was turned on, and they passed the hours on to seven others. Near their caps they evicted photos on the word of those. When the second handover expired, three saved photos were on no device.
The same came of three reliefs who deleted the group, with a fourth still to fetch the files (I334).

## Cause

Only a deletion asked for how long a relief's handover is kept, and only of those whom none of the file's own epochs lists. For a relief, that is its handover's epoch, which listed the seven.

## Fix

`ranks::lasting` has the rule for evictions, audits and deletions. Where any of the group's handovers is kept less long than a handed file is needed, only the readers of its own message count as keepers, and those to whom it was handed for as long.

## What is left

Who was handed a file is still known only by the hours, so a lasting handover that leaves it out counts too. If its recipients also have the file by one that expires, reliefs who delete the group leave it to them, and it is lost. A fourth relief sought three such files in vain for 150 s. Without that lasting handover it had them after 45 s.

## Cost

In such a group a relief can't count on the first readers, whom it does not know, and so keeps its copy for longer.

## Tests

`shifts::reliefs_leave_no_lasting_file_to_those_whose_handover_expires`, by an eviction and by a deletion.

What is left: the case `heirs/file_is_left_to_those_whose_handover_lacks_it`.
