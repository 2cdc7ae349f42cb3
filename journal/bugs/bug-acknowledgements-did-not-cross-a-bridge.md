# Acknowledgements and roll calls did not cross the one link between two camps

**Fixed.** Hang. Found by a tester of the clients.

## How it showed

On real processes, 24 members in two camps were all shown an order within a second, and all acknowledged it. After 80 s its sender still had 11 of the far camp as missing and awaited.

## Cause

Both go straight between two members. A way through relays is found only for someone who is looked for, and gossip needs none.

## Fix

A reader looks for a silent sender to whom it owes an acknowledgement, eagerly for the first two minutes. A roll call looks for each silent member through four others, [by turns](bug-a-lot-missed-the-one-relay.md), and first through those who are themselves beyond a relay.
Without those guides it was still incomplete after 200 s on 4 seeds of 10. With them, while they were still drawn by lot, on 20 fresh seeds acknowledgements took 4 to 42 s and roll calls 10 to 30.

## Cost

Probes for a sender who is off, from each who has acknowledged, at the pace for anyone who is missing. That was not measured. Beyond six relays, where [the promises](../../docs/promises.md) no longer call a network connected, neither crosses: in a chain of 12 the last four stayed awaited.

## Tests

`roll_calls::acknowledgements_cross_the_one_link_between_two_camps`, `roll_calls::a_roll_call_crosses_the_one_link_between_two_camps`

## Attempts to break it

A tester ran two camps of eight on real processes, also with a bridge that moved to another pair, and one that lost a quarter. All 15 acknowledgements came unasked within 28 s.
After the sender had been off for 140 s, not all had come a minute after its start, and a roll call fetched the rest in 15 s.
