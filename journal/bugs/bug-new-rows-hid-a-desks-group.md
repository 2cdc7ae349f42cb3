# A roster of only the new rows founded a desk's group again

**Fixed.** I443. Wrong answer. Found by an outside test of fixes.

`provision` took both its question and the names that `--at-desk` allows from the roster's phones. With only the new rows it asked nothing, refused the option, and founded a second group.

`--at-desk` now takes any group of the roster, and the guide says to give it.

What is left is a user who does not. Neither the register nor such a roster shows the desk's group, so only a question about every new group would reach it. That was not made: it would stop each later kit with a new group, also where there is no desk.

Tests: the case `tools/new_rows_name_a_desks_group`. The case `tools/new_rows_hide_a_desks_group` is expected to fail.

## The fix

Only `provision` gives a roster's group its ID, and nothing goes by a name: [the design](../groups-by-id.md). A desk knows no group that the register lacks, so `--at-desk` is gone with its case, and `tools/new_rows_hide_a_desks_group` passes.
