# A guest who had deleted the group left again, unseen

**Fixed.** Q5. Put out. Found by an outside check of a record of requests.

## How it showed

Someone who was kept out after a split deleted the group. A member invited them, and their node left by itself.

## Cause

The new join is to the same seat, whose first join still gives it, so `Dismissal::covers` saw nothing new.

## Fix

A deletion notes the joins of a seat that its user is kept out of. Any other is a new invitation.

## Cost

None.

## Tests

`answers::someone_who_was_kept_out_and_deleted_the_group_is_back_at_the_next_invitation`, and the case `seats/let_in_after_deletion_leaves_again`.
