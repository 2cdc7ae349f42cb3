# A kit founds a group that only the desk knew of

**Fixed.** I82. Wrong answer. Found by an outside test of fixes.

## How it showed

Phones were added to the roster with no run of `provision`, and the desk founded their group. A later kit founded it again for someone with a laptop, who missed its messages.

## Cause

The register learns of a desk's groups only from rosters that `provision` is given. It is what is left of [I42](bug-a-desk-and-a-kit-founded-the-same-group.md).

## Fix

A later kit is refused if it would found a group that also lists phones. With `--at-desk GROUP` it leaves that group to `group admit`, and `--not-at-desk` answers for the rest.
To leave all such groups to the desk unasked was ruled out: that seats the desk's user in groups that the roster does not give them.

## What is left

A roster of only new rows, with none of the phones, shows nothing to ask about: the register has to have been given them. Its kit founds the group again.

## Cost

One flag for such a kit.

## Tests

The case `tools/kit_founds_what_the_desk_added`, and `seating::a_later_kit_founds_a_group_with_phones_only_on_the_users_word`.

What is left: the case `tools/kit_of_new_rows_founds_what_the_desk_added`.

## The fix

Only `provision` gives a roster's group its ID, and nothing goes by a name: [the design](../groups-by-id.md). A desk knows no group that the register lacks.
