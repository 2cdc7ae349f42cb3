# On a quick, clean link a lost datagram was repeated late, and is repeated only once

**Partly fixed.** Lateness. Found by the review of cd740aa.

## How it showed

Two tests of the network layer had been [eased](../changed-tests.md): the first repeat came after 45 ms and not 40, and there was no second within 200 ms. No promise depends on either.

## Cause

A timeout allowed at least 25 ms for the round trip, and 20 on top. And on a link that loses nothing, a peer who misses two acks gets only pings until it answers.

## What was tried

The least timeout is now 40 ms.

A third try while nothing else is being repeated passed the second test, and was undone. It puts off the word that a peer is silent, which another test holds to, and in a run with it a rush on a 20 ms queue offered the channel too much.
It is also more traffic to the silent. Once the peer answers a ping, the frame is repeated a round trip later.

## Cost

A peer who stalls for 40 to 45 ms on a very quick link is sent a needless repeat.

## Tests

`net::tests::links::the_first_retry_on_a_quick_link_follows_within_40_ms` was expected to fail, and passes. Still open: `known_issue_a_frame_whose_ack_is_lost_is_repeated_twice_within_200_ms`.

## Attempts to break it

None yet.
