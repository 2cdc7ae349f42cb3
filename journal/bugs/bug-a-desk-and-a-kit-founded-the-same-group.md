# A desk and a kit founded the same group

**Fixed.** I41, I42, I58. Wrong answer. Found by an outside test of the operator's tools.

## How it showed

From a roster of only its new rows, a desk founded a kit's group again. And a later kit founded a group of phones again once it gained a laptop. So did a restored desk.

## Cause

Neither knew what the other founds.

## Fix

The register lists the groups of phones as a desk's, and a later kit leaves them to `group admit`. Each folder has hashes of the names of the kits' groups, and a desk founds none of those.
That can't cover a kit that is later than the desk's. So a desk from a kit also founds nothing from a roster that lacks its own row. Nor does one that is in doubt: `Known::may_found` answers for both tools.

## Cost

If such a group gains a laptop before any phone has enrolled, `group admit` asks for `--found`. A register of 0.2.0 learns of a group of phones only from a roster that still lists it so. A desk that came from no kit, or has lost its folder, takes any roster for whole.

## Tests

The cases `tools/desk_founds_a_second_from_new_rows`, `tools/restored_desk_founds_again` and `tools/later_kit_founds_the_desks_group_again`, and `seating::a_group_of_phones_that_gains_a_laptop_is_founded_only_on_the_users_word`.
