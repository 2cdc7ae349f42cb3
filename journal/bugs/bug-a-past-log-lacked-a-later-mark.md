# The log of a past shift lacked a mark that came after it

**Fixed.** I327. Wrong answer. Found by an outside test of changes of shift.

## How it showed

A removed person's order was marked after the period's end, and that period's ICS 309 had it as sound.

## Cause

Events outside the period were read only for messages that came marked, or are dated outside it.

## Fix

For a period that is over, they are read for every message that came in it.

## Cost

Such a log reads its messages twice.

## Tests

The case `log/past_log_lacks_a_later_mark`.
