# `6:00:00` was read as six hours ago

**Fixed.** C23, F13. Wrong answer. Found by an outside test of the clients.

## How it showed

A log covered other hours than were meant.

## Cause

The library's spans take that form too.

## Fix

A text with a colon is never a span, so it is refused, as `6:00` was.

## Test

`what_is_no_time_or_could_be_two_is_refused`
