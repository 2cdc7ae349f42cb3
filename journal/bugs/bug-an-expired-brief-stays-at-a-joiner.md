# An expired brief stays at a joiner

**Fixed.** C10. Wrong answer. Found by an outside test of the clients.

## How it showed

A new one does not replace it. Have the joiner pin the right one.

## Cause

A copy gets a whole new life, but its holders drop the row with the original.

## Fix

A copy says how long its original has left, and is shown no longer. Holders keep a pin's ID for as long as any copy, so the next pin names it.

## Test

`present::a_new_brief_replaces_one_that_has_expired_everywhere_but_at_a_joiner_who_was_off`, and the case `seats/expired_brief_stays_at_joiner`.
