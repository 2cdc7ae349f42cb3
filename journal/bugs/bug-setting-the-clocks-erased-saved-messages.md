# Setting the clocks erased saved messages on every node

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

Three devices ran a year slow in a group with expiry, and then found the time. Within 65 s a saved message was gone from every disk, and a member who was away never got it.
Small computers without a clock battery all start so. One slow clock was enough if the shelf's first message had waited long as a draft.

## Cause

A shelf's age was its running time, or else whatever this node's wall clock and another member's agreed on.

## Fix

Only running time counts. Clocks that were set while a device was off look just like time for which it was off, so no rule that reads a wall clock is safe.

## Cost

A device that is off keeps messages longer: twice as long if it runs for half of each day. So does one that is restored.

## Tests

`expiry::clocks_that_are_put_right_together_erase_nothing_early` and `expiry::one_slow_clock_and_a_message_that_has_waited_erase_nothing_early` are the cases that showed it, and pass now.
`expiry::time_switched_off_does_not_count_and_running_time_does` [replaces](../changed-tests.md#expiry-by-running-time) the test of the old rule.

## Attempts to break it

A second reader found no way from a wall clock to an erasure, by reading only.
