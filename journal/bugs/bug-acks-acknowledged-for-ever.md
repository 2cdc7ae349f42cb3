# Two nodes acknowledged each other's acks for ever

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

Among three nodes with a delay of 20 s, 47,174 of 54,244 datagrams were acks.

## Cause

An ack to a peer who is not up carries a ping. The ping was forgotten after 30 s, before its answer came, so neither side came up and each answer was a new question. No budget covers acks.

## Fix

An ack for a bare ack with a ping asks nothing.

## Cost

None.

## Tests

`draining::two_nodes_do_not_acknowledge_each_others_acks_for_ever` is the case that first showed it.

## Attempts to break it

A tester delayed a link by 3 to 35 s, on real processes. It recovered in 5 runs of 5, but from 16 s on the nodes sent 25 to 31 datagrams a second meanwhile.
