# The replacement of someone who had been expelled was offered

**Partly fixed.** Z2. Leak. Found by an outside test of the fixes for lost devices and admins.

## How it showed

With the witnesses off, a later joiner was asked to confirm it. It then read the history, and new messages.

## Cause

The fix of W3 took every removal that nobody had dated for one after the loss.

## Fix

It does so only if the remover has no seat, or is the member who is asked.

**What is left.** Once the remover has left, and no witness is in reach, the ledger is just like that of W3. The offer does not say that a member had removed that person.

## Cost

A later joiner is offered a rightful replacement only once a witness is on.

## Tests

The cases `losses/expelled_members_replacement_is_offered`, and `losses/expelled_by_one_who_has_left`, which is open.
