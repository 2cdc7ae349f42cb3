# Clocks that disagreed outvoted a right one

**Fixed.** I940. Wrong answer. Found by [the checked record](../checked-record.md).

## How it showed

With one member three hours fast and one three hours slow, each of two right ones was told that its own clock was three hours off.

## Cause

All clocks that differed from the node's own counted as one side.

## Fix

Only the largest set that agree within five minutes counts against it. A tie is still a reason to look at its own.

## Cost

Wrong clocks that agree still outvote as many right ones, and no node can tell that from the opposite. The outside judge now calls that a false warning, like any other.

## Tests

The case `ages/two_wrong_clocks_outvote_a_right_one`.
