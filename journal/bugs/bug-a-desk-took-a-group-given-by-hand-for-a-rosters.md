# A desk took a group that was given by hand for a roster's

**Fixed.** I40. Leak. Found by an outside test of the operator's tools.

## How it showed

After one phone had been enrolled by hand into a private Boats, a roster's phone for Boats landed there too.

## Cause

The desk went by the names in all earlier enrolments.

## Fix

An enrolment notes whether its names are a roster's, and only those count. One of 0.2.0 counts only for a group of phones, which that desk would have founded.

## Cost

None.

## Tests

The case `readers/desk_seats_in_a_namesake`.
