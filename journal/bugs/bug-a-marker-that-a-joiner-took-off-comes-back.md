# A marker that a joiner took off came back

**Fixed.** I1. Wrong answer. Found by an outside test of orders, briefs and the map.

## How it showed

A marker was kept for good, expiry was turned on, and a joiner who was handed the marker took it off. Once that had expired, members who were off or wiped had the marker.

## Cause

The joiner took the handover's time to keep for the marker's.

## Fix

The time in the quote's own header is kept beside it.

## Cost

A marker of a handover that an earlier release has read gets that once the handover is opened again.

## Tests

The case `map/joiners_unmark_expires`.
