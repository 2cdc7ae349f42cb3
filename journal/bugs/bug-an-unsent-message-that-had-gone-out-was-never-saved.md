# A message that had been called unsent, and had gone out, was never called saved

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

A removed member was restored from a backup in which a message waited, and went on without its holders. When both were back, it became `sent`, and stayed "not yet confirmed" for good.

## Cause

An unsent message leaves the outbox. When it came back from others, its new state was reported, but nobody was asked for a receipt.

## Fix

It goes back into the outbox, like any message that an earlier life has sent.

## Cost

None.

## Tests

`lost_disks::one_that_was_called_unsent_while_its_holders_were_off_is_called_saved_once_they_are_back`

## Attempts to break it

On real processes a tester had 55 such messages in 6 runs, with expiry, with kills, with a new seat, and with one holder back before the other. All were called saved, none was shown twice, and a retry key gave the same ID.
