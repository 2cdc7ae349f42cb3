# A wiped sender did not follow a message that its only holder was withholding

**Fixed.** Wrong answer. Found by a reviewer who was trying to break another fix.

## How it showed

One member had only a sender's first message, and another only its second. The sender was wiped, heard both, and wrote a third. That was shown before the second, in 10 seeds of 10.

## Cause

A member told a listener how far its reader had been *given* the listener's messages. One that waits for an earlier one is not given for 15 s.

## Fix

The answer also names the last message that is withheld. If there are hundreds, it names a number that never comes, so that the listener fetches all that the member has.

## Cost

A start waits for two pulls from a member who is withholding hundreds of its messages.

## Tests

`order::a_wiped_sender_follows_a_message_that_its_only_holder_still_withholds` showed it, and passes now.
`order::a_wiped_sender_follows_hundreds_that_are_withheld` passes without the fix too, and shows that such a wait ends.

## Attempts to break it

A second reader found nothing against it, by reading only. A message that waits for its epoch's ledger is not named either, but its holder then lacks the sender's join.
