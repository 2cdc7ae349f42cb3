# A new kit lacked what the charter had revoked under an earlier release

**Fixed.** W8. Security. Found by an outside test of the operator's tools and the disk.

## How it showed

A newcomer who had met no other colleague showed the thief as verified.

## Cause

Those releases kept the ID, and not the notice.

## Fix

`provision` signs a notice for each such ID. It dates the loss now, so the first still holds wherever it is known.

## Cost

One more notice for each such device and kit. A ruling is not made again.

## Tests

`seating::a_later_kit_knows_of_a_revocation_whose_notice_was_not_kept`, and the case `losses/kit_of_an_upgraded_charter_lacks_revocations`.
