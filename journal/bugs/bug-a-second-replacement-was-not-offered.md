# The replacement of an unconfirmed replacement was not offered

**Fixed.** Other. Found by a tester of the operator's tools.

## How it showed

A replacement was lost before one of the groups had confirmed it. That group was never offered the next.

## Cause

The notice named only the last key, which had no seat there.

## Fix

The officer also signs one for each key that the last was to replace.

## Cost

Each takes one of the officer's 256 notices. If those run out, the earlier keys go without.

## Tests

`replacements::the_replacement_of_one_that_a_group_never_confirmed_is_offered_there_and_gets_the_history`.

## Attempts to break it

A tester had the first replacement confirmed in one group, and in another left out or merely added. The second was offered in both, and got the history that it was owed and no more. Where the first had merely been added, it took two confirmations.
