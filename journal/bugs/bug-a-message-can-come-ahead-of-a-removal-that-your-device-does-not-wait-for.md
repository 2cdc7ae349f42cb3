# A message can come ahead of a removal that your device does not wait for

**Open.** K22. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

If the other side of a split has removed your newest member, your messages wait 3 s and go to that person too. That takes 16 later removals there, or a tampered relay. If a message says that someone is out, see that your list says so.

## Likely cause

The reader can't tell that side's removal of its newest member from its never having heard of them.

## Test

`forerunners::known_issue_the_removal_of_the_newest_member_holds_for_an_answer_behind_sixteen_later_ones`.
