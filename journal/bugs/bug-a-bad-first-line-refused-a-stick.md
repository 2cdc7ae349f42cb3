# One bad bit in a stick's first line refused all of it

**Fixed.** U8. Loss. Found by an outside test of clients and connectors.

## How it showed

It was called "not a file of mail", though every bundle was sound.

## Cause

The first line alone decided.

## Fix

The refusal stands only if no sound copy of that line follows within the length of a bundle.

## Cost

4 MB of a file that is not mail are read before it is refused.

## Tests

`sticks::damage_to_a_files_first_line_costs_no_bundle_and_to_its_first_sector_only_those_in_it`, and the case `mail/stick_with_bad_first_sector`.
