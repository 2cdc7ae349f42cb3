# An admin who invited a refused guest was put out by a removal that it had refused

**Fixed.** Wrong answer. Found by a developer, in a test that passed.

## How it showed

In a split, a member who had not heard of the choice of admins invited a guest and removed the admin. After the heal the group refused both. The admin then invited that guest, and was out seconds later, on 20 of 20 seeds.

## Cause

The guest still held the refused updates. Under the admin's invitation it was a member, and so the second member whose word it takes to [get round the admins](bug-two-members-get-round-the-admins.md).

## Fix

If an offer has a join that only an admin could make now, and its guest has a seat here from after admins were chosen, that guest's word counts for nothing in the offer that takes an admin. It has only its inviter's word for those. The guest then gives way, as any member does whose ledger the others refuse.

## Cost

Someone whom both sides of such a split have invited no longer brings in what the side without admins has done. Any member from before the split still does.

## Tests

`admins::an_admin_who_invites_a_refused_guest_is_not_put_out_by_what_it_had_refused`, and the test that hid it, which [is stricter now](../changed-tests.md#a-refused-guest).

## Attempts to break it

A first version also barred members from before the admins whom the other side had invited again. In 1 of 500 seeds of `churn --split --admins` that left a deadlock, between whose sides a guest went to and fro without end.
A tester tried both orders on real processes, one with a restart. It held.
