# A name or a certificate that fell with a seat was never given to the group again

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

On real processes, a replacement was confirmed by someone who was being removed on the other side of a split, and was confirmed again afterwards. Half the group showed it with no name, and unverified. After a wipe it belonged to no organisation.

## Cause

A node compared its profile with the newest that it had ever seen in the group, even in an update that had since been dropped.

## Fix

It also compares with the newest that the ledger has, whenever that changes.

## Cost

One pass over the ledger in memory for each change.

## Tests

`seats::a_new_name_that_fell_with_its_owners_seat_is_given_again_in_the_next`

## Attempts to break it

A tester ran the first case again on real processes, twice. All four nodes showed the replacement named and verified, also after its restart, and after a wipe it still had its organisation.
