# A guest who had deleted an invitation that fell left again, unseen, when invited anew

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a guest's join was overturned in a heal, and the guest deleted that group. A member then invited them. Their node hid the group and signed a leave, and their user saw nothing.

## Cause

A deletion covered all seats up to a generation. A seat that falls never ends, so the next has the same one.

## Fix

A deletion keeps the seat's join too. A seat by another join is a new invitation, and ends the deletion for good.

## Cost

One row of the disk is 55 bytes longer.

## Tests

`requests::a_guest_who_has_deleted_an_invitation_that_fell_hears_the_next`

## Attempts to break it

On real processes a tester had the guest off while it was invited anew. It became a member, and was shown what had been written meanwhile.
