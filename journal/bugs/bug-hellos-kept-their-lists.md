# A stranger's hellos were kept whole, outside any bound

**Fixed.** Hang. Found by a reviewer who was trying to break another fix.

## How it showed

Twenty hellos of 0.9 MB, one in each of the stranger's groups, left a node holding 22 MB.

## Cause

A member's hello is kept for 8 s if its keys differ, and its lists are as long as the sender likes. Only the speed of the link bounded that, for any number of keys and groups.

## Fix

It is kept without its lists.

## Cost

None.

## Tests

`hellos::the_lists_in_strangers_hellos_are_not_kept` is the first case. The node now holds less than 5 MB.

## Attempts to break it

A second reader found nothing, by reading only.
