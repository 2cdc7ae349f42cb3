# A wiped sender said that a leaver had never acknowledged

**Fixed.** Q10. Wrong answer. Found by an outside test of the core, on real processes.

## How it showed

The leaver ran, in reach, and the log said "no answer yet".

## Cause

Only partners with a seat were asked to say their answers again.

## Fix

One who is out is asked whenever they say hello, until they have answered.

## Cost

None.

## Tests

`latest_answers::a_wiped_sender_gets_back_the_acknowledgement_of_someone_who_has_left`, and the case `orders/wiped_sender_forgets_a_leavers_acknowledgement`.
