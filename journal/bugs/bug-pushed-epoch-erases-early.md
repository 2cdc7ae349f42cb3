# A saved message was erased early, because its sender had been pushed an old epoch

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

A member aged an epoch at the others, and pushed it to a sender who was cut off. A message that should have been kept for 600 s was gone within 120.

## Cause

A shelf's time was counted from its first message alone.

## Fix

A new message that comes over two spans after that starts the time again, once for each sender.

## Cost

Each reader of an epoch can have its messages kept for their time once more. The disk format is 7. A shelf that has been erased takes nothing, and such a message is never called saved.

## Tests

`expiry::a_saved_message_is_not_erased_early_because_its_sender_was_pushed_an_old_epoch` is the first case. `expiry::nobody_keeps_others_messages_from_expiring_by_writing_on_under_their_epoch`.

## Attempts to break it

A second reader broke the first fix, by which any late message started the time again: a removed member kept a shelf for ever. That is the second test. Another found nothing against the mending, by reading and in 200 random histories without liars.
