# `group admit` founded a group on each node

**Fixed.** I83. Wrong answer. Found by an outside test of fixes.

## How it showed

The same line with `--found Boats`, run on two nodes from one kit, made two groups.

## Cause

The fix of [I42](bug-a-desk-and-a-kit-founded-the-same-group.md) wrote the ID to the kit's `founded.csv`, but read that only for a list that names a founder.

## Fix

It reads that note for a group of phones too. A copy of the kit from before the first run lacks the ID, so there `--found` is still taken at its word.

## Tests

The case `tools/admit_founds_on_each_node`.
