# A message that waited while expiry was turned on expired, though it was written before

**Fixed.** Loss. Found by a developer.

## How it showed

A message waited at the gate of a node that was cut off. Others chose a time meanwhile. It was sealed, shown, kept for that whole time, and erased.

## Cause

A message has the time of its epoch, and the gate wanted that to be the ledger's.

## Fix

A draft is stored with the time that it was written with. If the group's is shorter by then, its sender commits an epoch with the draft's, seals it there, and the group's time is committed again.
It does so only when nothing else holds the draft up. A liar gains nothing, since readers have always taken a message under an epoch with a longer time.

## Cost

Two commits for each such sender, and a new kind of row for a draft. What is written on a device that does not yet show the new time, as just after a restore, outlasts that time.

## Tests

`written_times::a_message_that_waits_while_expiry_is_turned_on_is_kept_for_good` showed it, as an expected failure, and passes now.
The other three of `written_times` cover a time that is shortened, four such senders at once, and a draft that goes on waiting.

## Attempts to break it

A second reader ran 200 random histories in which five members chose among three times and none, and wrote, while they were cut off, paused and killed. No message was gone before the time that it was written with, and all agreed in the end.
