# A deleted draft was sent anew without its file

**Fixed.** Q4. Wrong answer. Found by an outside test of the core, on real processes.

## How it showed

A user deleted a group with an unsent file, and was invited again. The draft was offered and sent, and its file was on no disk.

## Cause

The deletion erased the file, and left the draft on offer.

## Fix

A deleted group offers no drafts.

## Cost

None.

## Tests

`unsent::a_draft_that_was_deleted_with_its_group_is_not_offered_after_a_new_invitation`, and the case `copies/unsent_file_sent_anew_without_its_file`.
