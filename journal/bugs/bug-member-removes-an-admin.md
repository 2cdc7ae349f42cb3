# One member who was no admin removed an admin

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

It recorded a revocation that the organisation's key had taken back.

## Cause

A ledger knew nothing of rulings.

## Fix

Its author's own word no longer counts for such an update. An honest member who made one before hearing of the ruling gives it up.

## Cost

A member who is not enrolled hears no rulings, and still takes it. That is [two members](bug-two-members-get-round-the-admins.md).

## Tests

`lost::a_member_who_is_no_admin_cannot_remove_an_admin_with_a_revocation_that_was_taken_back` is the first case. `lost::a_member_who_carried_out_a_revocation_before_hearing_that_it_was_taken_back_gives_way`.

## Attempts to break it

A second reader found that the first fix left such an honest member apart from the group for good. That is the second test. Nobody has tried the mending yet.
