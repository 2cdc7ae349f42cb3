# A handover's small files never came by mail

**Fixed.** C13. Loss. Found by an outside test of the clients.

## How it showed

A joiner who was reached only by stick read the quotes, and their photo stayed `sought`.

## Cause

A file went only with its own epoch, which the joiner can't read.

## Fix

One that an inventory asks for also goes with the epoch of a handover for its owner.

## Cost

It takes one more round trip than the handover.

## Tests

`mailed::a_small_file_that_a_handover_quotes_comes_by_mail`.
