# A waking node wrote to someone whose removal lay in the box

**Fixed.** N6, M1. Security. Found by an outside test of the core with admins, organisations and mail.

## How it showed

It fell asleep out of the box's reach, woke beside it, and wrote 0.3 s later.

## Cause

It waited for a carrier only if the last visit had succeeded.

## Fix

It waits for every carrier that it knows.

## Cost

Up to four seconds after each sleep while any of them is out of reach, also one that it has only met.

## Tests

`carriers::a_node_that_wakes_beside_a_box_reads_there_first_though_its_last_visit_had_failed`, and the case `mail/waking_node_skips_the_box`.

## What the fix broke

M1. Late. Found by an outside test of it. The wait began anew at each wake, so with its box out of reach a node sent nothing in wakes under 4 s.
`Visitor::patience` now gives a carrier that was silent 2 s to answer, and 1 s once a sleep has cut that short. One that answers has the whole 4 s. The case is `mail/short_wakes_send_nothing`.

To let members' answers end the wait would bring N6 back: the member in reach there knows of no removal. To carry the rest of one wait over could leave no time in the wake that is beside the box.
A box that takes longer for its first answer is missed, and wakes that are all under a second still send nothing.

## The second fix

H4, and the rest of M1. Three short wakes with nothing to send left a second for the wake beside the box, and the network had by then stopped calling it.
Now only a wake that a message has waited through shortens the wait, by half each time and with no floor. The next message has the whole wait again, or half if the box has been silent. Meanwhile the box is called every half second.

The cost is up to eight calls to each carrier after a sleep, and that with wakes under 2 s each message takes several of them. A message that has waited through wakes still goes with little wait for the box: no node can tell that from a split.
The tests are the two in `wakes`, and the case `mail/short_wakes_cut_the_wait_for_the_box`.
