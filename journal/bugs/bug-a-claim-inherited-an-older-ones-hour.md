# A claim to be an admin inherited an older one's hour

**Fixed.** N2. Security. Found by an outside test of the core with admins, organisations and mail.

## How it showed

Someone claimed while the admin was off, and left. An hour later another member claimed, was an admin in 16 s, and removed the admin, who was in reach.

## Cause

The timer ran while the settings named any claimant, though an admin answers only one who has a seat.

## Fix

The timer is for one update, and runs only while its maker stands. The ledger is told which claim has lasted, so one that comes in the same offer gains nothing. To claim again while one's claim is open does nothing.

## Cost

A second claimant waits a whole hour.

## Tests

`admins::a_claim_gains_nothing_by_an_old_one_whose_maker_has_left`, `admins::a_second_claimant_waits_a_whole_hour_and_no_longer_for_asking_twice`, and the case `seats/stale_claim_makes_an_admin`.
