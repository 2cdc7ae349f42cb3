# A removed member gets the position of a member who hears nobody else

**Open.** K48. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Stop sharing while you are cut off, if that matters.

## Likely cause

The giver has only the removed member's word that the ledger has not changed.

## Test

`fixes::known_issue_a_removed_member_gets_no_fix_from_a_member_who_hears_nobody_else`.

## Why it is left

The giver gets the same bytes as beside one honest colleague in a split. To ask for a second member's word would end sharing for every team of two.
