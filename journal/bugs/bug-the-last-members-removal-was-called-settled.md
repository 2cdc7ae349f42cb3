# The removal of the last other member was called settled, though no other disk had it

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

In a group of two, the other was off, and was removed. That was `settled` at once. After a wipe or a restore of the remover they were a member again, and read on.

## Cause

A node that was alone called everything settled.

## Fix

It does not say so of another's removal, until a later member holds that. The app and the command line say that it has reached no other member.
Such a removal still goes with its only disk, as the promises have always said.

## Cost

That notice stays for as long as the user is alone in the group.

## Tests

`out::the_removal_of_the_last_other_member_is_settled_only_once_a_later_one_holds_it`

## Attempts to break it

A tester ran the first case again on real processes, and the removal was not called settled in 2 runs of 2. In two more, with the removed person off and on, a restart brought no lasting traffic.
There it was settled once a new member held it, and the group could still be left and erased.
