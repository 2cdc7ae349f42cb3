# A restored box hides a removal

**Open.** I481. Security. Found by an outside test of fixes. [The fix of I420](bug-a-restored-box-stopped-all-mail.md) has caused it.

## How it shows

Ben leaves Lou's removal in a box, which is then put back from a copy while its officer is away. Ana visits, is told that the exchange is done, and writes. Lou reads that through the box.

## Cause

Such a box leaves its old disk's bundles out of its listings, lest a revoked device get them (I343), and still calls a listing whole.

## Attempts

To give no answer at all was the first form of that fix, and stopped all mail (I420). A listing could say that mail is withheld, and the visitor then hold its drafts, which was not built.
The fix stays: Ana has not applied the removal, so she would write to Lou with no box in reach too, and a revoked device's reading what was sent after the theft is worse.

## Test

The case `mail/restored_box_hides_a_removal`.
