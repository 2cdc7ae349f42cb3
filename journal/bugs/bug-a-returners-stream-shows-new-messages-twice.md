# A returner's stream showed new messages twice

**Fixed.** I10. Wrong answer. Found in an outside record under load.

## How it showed

Someone who had deleted a group was invited again, and a message came within the same sync. An open stream gave it under two cursors.

## Cause

Texts that had been hidden are logged anew, with those after them. The ones that were not yet durable stayed in the queue for live clients.

## Fix

`Records::hold_back` takes them out.

## Cost

None.

## Tests

The case `seats/returners_stream_repeats_new_texts`.
