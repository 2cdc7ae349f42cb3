# A leftover was shown after its successor, if more than 16 runs lay between them

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

A leftover was sealed again for a joiner, who had been shown a message of 17 runs later. It went into the inbox after that one.

## Cause

A message names the ends of only 16 of its sender's runs.

## Fix

After a message whose list is full, a leftover that is dated before it is given as *late*. Both of its clocks must say so.
By the logical one alone, a restored sender's new message was taken for an old one.

## Cost

A new leftover is still given as late if its sender has been restored, has a wall clock that is behind, and has written in over 15 runs.

## Tests

`order::a_leftover_is_not_shown_after_its_successor_however_many_runs_lie_between` showed it, and passes now.
`order::a_leftover_that_is_newer_than_a_message_of_many_runs_is_shown_although_its_clock_is_lower` failed with the first form of the fix.

## Attempts to break it

A second reader, by reading only, found no false *late* but the one above.
