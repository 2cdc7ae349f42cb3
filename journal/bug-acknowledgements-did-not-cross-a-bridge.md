# Acknowledgements and roll calls did not cross the one link between two camps

**Fixed.** Hang. Found by a tester of the clients.

## How it showed

On real processes, 24 members in two camps were all shown an order within a second, and all acknowledged it. After 80 s its sender still had 11 of the far camp as missing and awaited.

## Cause

Both go straight between two members. A way through relays is found only for someone who is looked for, and gossip needs none.

## Fix

A roll call looks for each whom it asks and who is down. So does a reader for a sender to whom it owes an acknowledgement.

## Cost

Probes for a sender who is off, from each who has acknowledged, at the pace for anyone who is missing. That was not measured. Beyond six relays neither crosses, as nothing but gossip does.

## Tests

`roll_calls::acknowledgements_cross_the_one_link_between_two_camps`, `roll_calls::so_does_a_roll_call`

## Attempts to break it

None yet.
