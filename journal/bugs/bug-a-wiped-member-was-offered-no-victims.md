# A member who was wiped was not offered the thief's victims

**Fixed.** W4. Stuck. Found by an outside test of the operator's tools and the disk.

## How it showed

The one member whom a thief had left lost its disk before the report. `bring-back` refused.

## Cause

Nobody with a seat could date the removals.

## Fix

`find_undated` in `reckoning.rs`: the only member left is offered those whom the lost key removed without cause. It vouches for no warrant on that ground. While anyone else stands, they may be a witness, and to offer would bring back [W6](bug-a-returner-brought-back-the-rightly-removed.md).

## Cost

The list can have someone whom the owner removed. A victim who was removed for cause has to be added by hand. Such a member also keeps a thief's name and settings, which it can't tell from the owner's.

## Tests

`owners_choices::the_one_member_left_is_offered_the_victims_after_a_wipe_and_nobody_who_went_for_cause`, and the case `losses/wiped_member_is_offered_nobody`.
