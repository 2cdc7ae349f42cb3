# An SOS did not count later joiners as reached

**Fixed.** I871. Wrong answer. Found by [a trial](../trying-orders.md).

## How it showed

A caller read "responding: Dan" above "reached: Cat, Bob".

## Cause

"Reached" was the receipts for the first message. A joiner gets a copy, whose receipt goes to whoever sent that.

## Fix

The caller sends each new seat a copy of its own, and asks those joiners for a receipt while its user is looking. That is noted under the first message, so a later position does not lose it. Responders count too.
It costs one more message for a join during a call.

## Test

`sos::it_has_reached_a_later_joiner_and_stays_so`.
