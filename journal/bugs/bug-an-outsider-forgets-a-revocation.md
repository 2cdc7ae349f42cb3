# An outsider writes to a revoked device in a group that it joins later

**Fixed.** Z6. Leak. Found by an outside test of the fixes for lost devices and admins.

## How it showed

It had seen the revocation in another group, and was not asked.

## Cause

`foreign_losses` is used once, and forgotten.

## Fix

`seats/foreign.rs` keeps such keys on the disk, and `reported::ask` asks about each of their seats once, as for the user's own reports. They are also read from each group's ledger, so an upgrade, a wipe and a later join bring them.
The member used not to be asked where another enrolled member stood. That one may be off, so now it is, until a record ends the seat.

Such a node hears of no ruling. It forgets a key once a colleague has given it a new seat in a group that recorded the revocation.

## Cost

One row, of 2,048 entries at most. After a ruling the victim's seats cost a tap each, if it is not brought back in that group, until the user runs `found`. A node that deletes that group and then loses its disk forgets the revocation.

## Tests

`after_losses::an_outsider_who_has_seen_a_revocation_is_asked_in_a_group_that_it_joins_later`, `after_losses::an_outsider_forgets_a_revocation_once_a_colleague_has_brought_its_victim_back`, and the case `losses/outsider_later_group`.
