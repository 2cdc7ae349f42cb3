# A kit founds a group that only the desk knew of

**Open.** I82. Wrong answer. Found by an outside test of fixes.

## How it showed

Phones were added to the roster with no run of `provision`, and the desk founded their group. A later kit founded it again for someone with a laptop, who missed its messages.

## Cause

The register learns of a desk's groups only from rosters that `provision` is given. It is what is left of [I42](bug-a-desk-and-a-kit-founded-the-same-group.md).

## Why it is open

No fix was tried. A later kit could ask before it founds a group that also lists phones.

## Tests

The case `tools/kit_founds_what_the_desk_added`, which is expected to fail.
