# A revocation took back the owner's acknowledgement

**Fixed.** Z3. Wrong answer. Found by an outside test of the fixes for lost devices and admins.

## How it showed

The order's sender was off, restored or wiped, and got the answer only after the loss. The roll call went back to awaited.

## Cause

The fix of Q7 compared the time of arrival with the loss.

## Fix

A late arrival voids it only if this node ran at the loss, or the answer or its order is dated after that. New rows keep an order's time, and that of an answer by message, whose word has none. Without the second, a thief's plain tap counted.

## Cost

A thief's answer to an earlier order counts if the sender was off at the loss, and it is backdated, or comes back to a wiped sender as a message before its order. A sender who ran but was cut off still takes back a true one.

## Tests

The cases `losses/owners_acknowledgement_vanishes` and `losses/thief_answers_an_absent_sender`.

## What is left

Those costs are open, with the case `losses/cut_off_sender_drops_a_true_acknowledgement`. By reasoning, no rule at the sender gets both right: an answer goes to the sender alone, and a thief has its key, so an owner's that was delayed and a thief's that is backdated are the same bytes at the same time.

## Since then

An acknowledgement that arrives after the loss or the removal is now [shown as doubted](../cuts.md#acknowledgements), whatever its date, and the remover is asked when it signed.
