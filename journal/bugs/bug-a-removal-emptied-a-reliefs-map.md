# A sharer's removal emptied a relief's map

**Fixed.** I75. Wrong answer. Found by an outside test of fixes.

## How it showed

A cut-off member reported a sharer's phone lost. The relief lost all handed markers, those of standing members too. It was a regression of [the rule for last words](../present.md#what-was-written-just-before-going).

## Cause

Undoing a handover erased all that it had brought.

## Fix

It erases only the sharer's own markers. And a handover from before the report is [no longer marked](bug-a-lost-report-undid-saved-work.md).

## Tests

The cases `map/removal_empties_a_reliefs_map` and `map/marked_handover_keeps_others_markers`.
