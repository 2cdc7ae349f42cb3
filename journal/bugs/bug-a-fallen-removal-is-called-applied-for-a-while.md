# A fallen removal is called applied for a while

**Fixed.** K51. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it showed

A starter who came back at a summary said so until the past had come.

## Cause

A summary does not say whose removal ended a seat.

## Fix

While its person stands, a removal that left with a whole ledger is pending until the past shows it: `Book::may_have_fallen`.

## Cost

It stays pending if the past never comes.

## Tests

`out::a_fallen_removal_is_not_called_applied_before_the_past_has_come`.
