# The cure for a schism put out the side that followed it

**Fixed.** K72, in part. Put out. Found by a review of the membership rules, in the simulator.

## How it showed

Two sides had removed each other for cause. One added the others again, as the field guide said, and all of its own members went out. So it did if the invitation was made during the split, or if the guests' removals were ordinary.

## Cause

Whoever is invited again may vouch for what they did under their old seat. The guests, still with their own side, spoke under the new join, and so vouched for their removals of the inviters.

## Fix

`Ledger::barred_for`: an invitation forgives nothing if what it would forgive removes the inviter, or whoever brought the inviter during the split. The guest is then named as parted, and comes over once it leaves its own side.
The model then found a joiner of the inviting side who stayed out, waiting for that guest to say which side is right. `Ledger::is_invitation` no longer takes such a guest for a witness.

To refuse the invitation would have missed those that are made during the split, so that was not built.

## Cost

Nothing stored or sent changes. The two sides still stay two until one leaves: a thief who removes its remover signs the same bytes as the other side does, so any tie-break could crown it.
An inviter whom the other side has not removed, nor anyone who brought them, still believes the guest.

## Tests

`cures::a_side_that_adds_the_others_again_stays_in`. Eight of its twelve cases failed: all in which the guests had not left first.
