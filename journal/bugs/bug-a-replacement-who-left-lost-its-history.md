# A replacement that had left got no history back after a lost disk

**Fixed.** Q9. Loss. Found by an outside test of the core, on real processes.

## How it showed

It got only what had been sealed for its own key, and that stayed `ahead`.

## Cause

The door opened to an heir only while that was cleared.

## Fix

It also does to one who is out without cause, while the member who confirmed it is cleared. A puppet's heir could leave in time, and its confirmer is not.

## Cost

If the confirmer has left too, the heir still gets nothing until it has a seat again.

## Tests

`replacements::a_replacement_that_is_out_gets_its_history_back…`, and the case `heirs/replacement_who_left_loses_history`.
