# A removed member gets the position of a member who hears nobody else

**Open.** K48. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Stop sharing while you are cut off, if that matters.

## Likely cause

The giver has only the removed member's word that the ledger has not changed.

## Test

`fixes::known_issue_a_removed_member_gets_no_fix_from_a_member_who_hears_nobody_else`.

## What was tried

In a group of three or more, a fix waited for two members' word. The removed member then got none. But neither did the one colleague on the giver's side of a split, and `map::a_location_crosses_a_healed_split_with_its_true_age_and_comes_off_when_it_is_hidden` failed.

No rule can do better. The removal was made out of the giver's hearing, so it gets the same bytes at the same times as beside an honest colleague, and its user knows no more. A message that it writes there is read too.
