# One dead holder stopped all keyed messages after a lost disk

**Fixed.** I462. Lateness. Found by an outside test of fixes. It came with [the fix of I310](bug-a-retry-was-sealed-again-for-a-later-joiner.md).

## How it showed

A wiped node came back behind a backlog at 32 kbit/s, and one of three holders died. The first of five urgent messages with retry keys was sealed after 38 to 180 s.
With no fault, at 9.6 kbit/s, the first took 9 s and the last 54 s. Before that fix all took 0.1 s.

## Cause

One holder was asked, for one ID, until it was given up. The list of holders was also [fixed too early](bug-a-keyed-message-waited-with-a-holder-in-reach.md).

## Fix

Two are asked at once, and the first answer counts. One who has missed acks, or has lost its seat, makes way for another. Questions about a draft that no longer waits are dropped.
In three reruns of the death, the first was sealed after 0.1 to 5.1 s and the last after 4.4 to 9.2 s. With no fault at 9.6 kbit/s it was 9 and 45 s.

## Cost

A second small request and answer for each keyed message, while the backlog is coming.

## The second fix

Drafts were still asked about one at a time. Nobody is asked now: [a first try goes at once](../lost-disks.md#retries).

## Tests

`newest_first::twenty_first_tries_behind_a_lost_history_are_sealed_in_a_second`, which was the known issue, and `a_holder_who_has_just_died_holds_up_no_keyed_message`.
