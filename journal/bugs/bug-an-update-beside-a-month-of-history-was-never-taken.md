# An update that was made beside a month of history was never taken

**Fixed.** Hang. Found by a developer.

## How it showed

A member who had been away made an update. The others had since folded away over 16 MB of updates, which is about 25 days' in a busy group, and never took it.

## Cause

To unfold that much overdrew the work that the peer's offers may cost. So the offer was put off, the ledger was folded again at once, and the next try did the same.

## Fix

The offer that a ledger has just been unfolded for is looked at whatever that has cost. It is still charged, so that peer's next offer waits.

## Cost

None.

## Tests

`summaries::an_update_that_was_made_beside_a_month_of_history_is_taken`, among the ledger's unit tests.

## Attempts to break it

By reading only: a second reader looked for unpaid work. The exemption is for one account at one instant, and ends with the next unfolding or fold, so nothing was found.
