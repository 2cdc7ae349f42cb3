# A thief's brief spreads by a member's copy

**Fixed.** I73. Wrong answer. Found by an outside test of fixes.

## How it shows

A member who has not heard of a removal takes the thief's brief, and adds someone. After the heal that brief is everyone's. A thief's marker that such a member hands over stays on the joiner's map.

## Cause

The copy for the joiner is in the member's name, and nothing ties it to its original's mark.

## What was tried

`pins::note` ignored a copy whose original is marked. That put right only the member who had made the copy. The two who were cut off from it still had the thief's brief, most likely since the copy came before its original, and so did the joiner. Members then differed, where before all had one brief that anyone could replace. It was taken out.

No order of arrival would help the joiner: it lacks the original, and has the true brief as replaced for good. It needs a new word that takes a copy back.

## Fix

A copy and a handed marker [name their source](../passing-on.md), which each reader judges at each look. No word has to take them back.

## Tests

`passed_briefs::a_thiefs_brief_falls_everywhere_…`, `handed_ends::a_thiefs_marker_that_was_handed_over_…`, and the case `losses/thiefs_brief_spreads_by_a_copy`.
