# One bad sector in the tally or the journal kept a node from starting

**Fixed.** Hang. Found by a developer.

## How it showed

With every read of one byte of `tally` failing, as on a bad sector, the node would not start, though that file holds no data. Nor would it with one in its journal, though each record has a second copy.

## Cause

Damage had been tried only as wrong bytes. A real disk mostly fails the read instead, and both files were read whole.

## Fix

A tally that can't be read twice is replaced, and counts as a damaged one. A journal is read by pages, and one that fails is passed over if the other copy has it. If both fail, the start still does, and nothing is given up.

## Cost

None.

## Tests

`disks::a_bad_sector_in_the_tally_or_the_journal_neither_stops_a_start_nor_costs_a_message`.

## Attempts to break it

By reading only, a second reader found no way for a page that is passed over to cost a record unnoticed, short of [losing the tally too](bug-flipped-bit-dropped-a-confirmed-message.md).
