# An old acknowledgement never reached a sender who had lost its disk, nor any from someone who then left

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a member acknowledged 33 orders, and their sender was wiped. The roll call of the first said *awaited* for good. And a sender who was off until a reader had acknowledged and left never got that word.

## Cause

A query had only the latest 32 repeated. A receipt counted only from someone with a seat.

## Fix

A query has all of that run's repeated, the latest 32 in each receipt and the older ones by turns. A receipt counts from someone who has left, too. It still does not from someone who was removed, who may be a thief.

## Cost

A roll call that awaits someone has them repeat all that they have acknowledged of that run, 64 in two seconds.

## Tests

`roll_calls::a_wiped_sender_learns_again_of_an_acknowledgement_however_many_came_after_it`, `roll_calls::an_acknowledgement_arrives_although_its_giver_has_left_since`

## Attempts to break it

On real processes a tester wiped or restored the sender of 200 acknowledged orders, and one roll call brought back all 200. An acknowledgement also arrived from someone who had left and then restarted or been invited again, and did not from someone who had been removed.
