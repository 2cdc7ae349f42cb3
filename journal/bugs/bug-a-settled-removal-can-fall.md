# A settled removal falls if all who hold it are removed first

**Fixed.** K31. Security. Found by the review of cd740aa.

## How it showed

A member removes someone, and another holds that, so it is *settled*. The other side of a split removes both. After the heal the removal is refused, and its person is a member. A check from outside saw that twice in 258.

## Cause

Nobody with a seat is left to vouch for the removal.

## What was tried

To keep it, the group would have to take a removal on the word of two people whom it has removed. A thief with two keys, or with one and a guest of its own making, looks just the same, and could then remove anyone for ever after.
Asking for more holders only moves the number, since all of a side may be removed.

So it is told instead. The starter's word changes, every member is told who had removed whom, and a holder who has a seat again seals nothing until its user has repeated or withdrawn the removal.

## Cost

None.

## Tests

`out::known_issue_a_settled_removal_outlasts_the_removal_of_all_who_hold_it`.

## Attempts to break it

A second reader tried the argument, and found no way round it.

## Every member is asked

It still falls, but nobody writes to its person unasked: a recall by someone who is not cleared is [an allegation](bug-nothing-waits-for-the-question-about-the-other-side.md). That costs each member one answer for a thief's removals.
Those of a revoked device are exempt, since `thefts::` demands that talk goes on, and so is the removal of its starter's own remover. Only 16 by one starter are recalled, as an attack test demands.
The test is `out::a_settled_removal_holds_although_its_starter_is_removed_for_cause`.

## Beyond 16

With a starter's last recall, the rest of its fallen removals that the member holds go into one `Allege`. So 17 are asked about: `allegations::each_of_seventeen_fallen_removals_by_one_starter_is_asked_about`. A thief can now cost each member 64 answers, where it was 16.
A node keeps and sends 64 such removals, so 90 are not: `allegations::known_issue_each_of_ninety_fallen_removals_by_one_starter_is_asked_about`. To raise that to 500 would let one thief cost each of 500 members 500 answers, and was not built.

## Since questions are shared

The removal still falls, as it must. But all of them are told, in pages, and one `Question` names up to 500. A thief costs the group one answer, where it cost each member one for each. [The design](../shared-questions.md) has the rest. The test is `allegations::each_of_ninety_fallen_removals_by_one_starter_is_asked_about`.
