# An officer who has signed 256 notices can revoke nobody

**Partly fixed.** Security. Found by a reviewer who was trying to break another fix.

## How it showed

The 257th is refused with `too_many_notices`. Another officer, or the organisation's key, can still revoke that device.

## Cause

A node keeps 256 notices of one officer, which is all that bounds [an officer's thief](bug-revoked-officer-revokes-others.md). Nothing dates a notice, so none can make room for a later one.

## Fix

The organisation's key can sign a *renewal*, a new kind of notice that gives one officer 256 more. It spreads like any other, and the officer keeps their key and their groups.

Without that key no fix is possible. An officer's 257th notice has the same bytes as their thief's, so a node that takes the one has no bound on the other. A share that grew with time would differ from node to node, and would grow for the thief too.
To exempt the revocations of devices that the organisation's key has enrolled would bound the disk, but would let one thief shut out everybody.

## Cost

A new kind of notice. The thief of a renewed officer has what is left of all their shares.

## Tests

`lost::an_officer_whom_the_organisations_key_renews_can_revoke_again_and_no_officer_can_renew`. What has no fix is `lost::known_issue_an_officer_who_has_signed_256_notices_can_revoke_another_device`.

## Attempts to break it

A second reader looked for a way for an officer to sign a renewal, for one to count twice, and for one to pass for a revocation or a ruling. They found none, by reading alone.

## Revocations have a share of their own

Replacements and warrants came out of the same 256, so an officer who replaced each lost device was refused at the 129th. Now they have 256 of their own: `lost::an_officers_warrants_use_up_none_of_its_revocations`.
A thief can have each node store twice as many notices for that, and can shut out no more people.
