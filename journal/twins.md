# Two messages under one number

A member could sign "go north" for one reader and "go south" for another under one number. Each kept the first that it got,
tallies covered only numbers, and so nobody noticed. The attack test said so, and passed.

## What had to hold

- It is noticed also when no node is ever pushed both, as on two sides of a split.
- Everyone goes by the two signatures. A node's word is no proof, or a liar could have anyone removed.
- Repair ends, however many versions there are.
- A restored sender seals a waiting message again: under the same number, with another envelope, perhaps under another epoch.
  That is honest.
- Honest groups pay nothing in airtime. main.toml is within a hundredth of its limit.

## Options

Only the last was built. The others were weighed on paper.

| | why not |
|---|---|
| Each message names its predecessor's hash | The culprit forks the chain and never joins it again. It costs bytes in every copy. |
| A digest of the texts in each row of a request for backlog | It is paid in every honest repair, and two rows can be compared only at a moment when their numbers are equal. |
| Spot checks between members, apart from the tallies | Nothing prompts one after a heal, since the tallies agree. A print of every message is about 2% more air. |
| Keep one version, and push a separate proof | Whoever misses the push and holds the kept version never hears. The proof would need a repair of its own. |
| **Tallies cover the ciphertext, and the archive keeps two versions** | |

So the proof is just two messages, and repair brings it to whoever lacks either, also after a wipe. Keeping the two *lowest*
makes the merge independent of order, which is why repair ends. Only the ciphertext is covered: it is the same when a message is
sealed again under one epoch, and the envelope is not. Across epochs the bodies are compared.

Asking by number finds nothing then, so a pull that leaves a shelf unexplained goes on with salted four-byte prints of each message.
To find the message that was shown under another epoch, the inbox writes one row for each unbroken run under one epoch. A row for
every message would have been simpler, and a seventh write for each.

## Figures

main.toml, simulated, seed 1: 538.93 MB in 3,322,858 datagrams, before and after. Of 3,000 swarm seeds the same three failed before
and after, and nobody was accused.

## A wrong guess

*A pull that gains messages explains its difference, so searching after one in eight of those is enough.* A culprit who feeds each
reader a trickle of other messages makes every pull gain. In the five seconds after the first hello there were 36 pulls and one search,
and one of two readers had not found out when the test ended. Now it is every second such pull, by count and not by lot.

## Twins that cancel

Tallies were XORs of 128-bit hashes. Any 129 of those are dependent, so a culprit could choose some 64 pairs of twins that add up to no
difference, and a test did: after a minute nobody had noticed. We wrote that no digest could stop this and still tell which messages
in flight explain a difference, which is [what keeps hellos from calling for a repair every time](repair.md). That was wrong: one digest
need not do both.

| | |
|---|---|
| Add modulo 2^128 instead | On paper: Wagner's algorithm cancels 128 messages with about 2^16 work each. |
| A lattice hash, or a product modulo a large prime | On paper: 2 KB or 384 bytes for each shelf, for each reader's total and in each list of shelves. |
| A key for each pair of members | On paper: 500 hashes for each message. |
| Audits by salted prints, apart from the tallies | On paper: as in the table above, nothing prompts one. |
| **An XOR to find the messages, and a sum on an elliptic curve to check them** | 24 more bytes in a hello. |

The sum is the known elliptic-curve multiset hash, on ristretto255. It can be added and taken away as the XOR can, so nothing
else in repair changed. Since the XOR is now only a hint, 64 bits are enough: a wrong guess costs a needless listing and no more.

In a profile of simulated main.toml it is 5% of the time (2.9 to hash to the curve, 1.5 to write the shelf, 0.6 for hellos), beside 13% for
signatures. That is of the core alone, without sockets or a disk. Air went from 541.3 MB to 544.1. A reader's total would take as long to write as a shelf, so those who have
the same total share a row.

## An epoch for each reader

A culprit can make up an epoch that lists only itself and one reader, and another for the next. Then nobody is owed both messages.
Refusing epochs that omit a member would break the first promise: an honest sender behind a split has not heard of the latest
joiner, and a culprit can use a real old epoch in the same way. The two can't be told apart, but the same thing is true of both,
and so that is what a reader is told: "Not sent to 2 members". It is a count and not a list, since after a wipe it is on every old message.
