# A wiped relief's map lacked the markers that it had been handed

**Fixed.** I321. Wrong answer. Found by an outside test of the clients.

## How it showed

The node had the handover again, and said that nothing was on the map. A kill just after the handover was first read did the same.

## Cause

Markers were taken only when a client read the quotes, and nothing keeps that across a lost disk.

## Fix

The node opens each handover unasked in each run, for its files. It now takes the markers then too, unless the user has deleted that handover with the group.

## Cost

They are on the map before the user has read the handover, and their signatures are checked at each start.

## Tests

The case `heirs/wiped_relief_has_its_handed_markers`, and `present::a_relief_has_the_markers_of_its_handover_again_after_a_wipe_without_reading_it`. `present::a_handover_that_was_deleted_with_its_group_puts_nothing_on_a_returners_map` guards the exception.
