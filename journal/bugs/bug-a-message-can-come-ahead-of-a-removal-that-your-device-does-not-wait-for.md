# A message can come ahead of a removal that your device does not wait for

**Fixed.** K22. Security. Found by a reading of the documents, the tests and the journal.

## How it showed

The other side of a split had removed the newest member, and 16 people after that. An answer to its message waited 3 s, and went to that person too.

## Cause

A proof names only the latest 16 who are out.

## Fix

If that list is full and its last entry is news, everyone whom the epoch leaves out counts as named.

## Cost

After such a split, an answer waits for the other side's ledger if this side has a joiner, and for a tap if that does not come. A tampered prover can still leave names out, as it could pass on the text itself.

## Tests

`forerunners::the_removal_of_the_newest_member_holds_for_an_answer_behind_sixteen_later_ones`.
