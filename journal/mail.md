# Mail

Two camps with no link, or two phones that are never on together, had no way to exchange anything unless a member walked between them.
Now one sealed bundle serves a box, a courier and a stick. [The protocol](../docs/spec/mail.md#15-mail) has the rules.

## The one rule

Every live rule takes an answer for proof that its sender was there just now. A bundle proves who wrote it and never when, and a carrier chooses which to show.
So a letter has no frames in it, and **mail only adds**: nobody is heard by it, and nothing saved or dropped. That is why a restart costs one tap: a box can't show that a disk is not an old image.

Goods are sealed to a *mail key*, since neither other key will do. A leaf's secret is erased at each refresh, long before a stick arrives. An identity is never erased, so expired messages would stay open in every copy.

## Simpler than designed

| designed | built | why |
|---|---|---|
| A mail key with a signature of its own, beside the leaf | 32 bytes inside the leaf, from the same random draw | No second signature, table or exchange, and no migration |
| Slots for some of those who are away | For all of them | 85 bytes each, and any member at the far camp can load the stick |
| A newcomer's own copy of the ledger | An empty letter that names the group | They then read the news that is there for everyone |
| A bag lists its users' bundles by turns | In the order of arrival, from a cursor | Shares are capped, so a flood only delays |
| Hearsay about who is in whose company | None | An inventory speaks for its writer alone. The price: a stick shrinks only once every member has written one |
| | A node keeps no bundles of its own | They are made when a stick is written, for the readers of that moment |
| | A reader has its last inventory, and what was left in this bag since | Each new inventory has all the rest written again, so there are no receipts, and no loss lasts |

Ledger pages, proofs, rosters, file pieces and their checks are those of the live path.

## Wrong guesses

Files first went with their messages, oldest first. But some member has never written back, so every stick began at the same place, and enough old photos would have kept all later messages out for good. Files now go last.

A stick first gave each bundle's length, so one bad byte there lost all the rest. It is now cut at a line that follows each.

An acknowledgement first became a message when its order's sender was down and unheard for 20 s, and this node was not congested. In a jam of 80 members that made 21 needless messages:
the jam was at the sender, whom all were answering. The silence now grows by a second for each member, and there are none at 80 or 500.

A request to a carrier was first never repeated. If the link gave it up, and the carrier was heard again within ten seconds, the visit hung for 130 s: a cut of seven seconds was enough.
To end it sooner would end each visit whose answer waits behind others' on a thin link. So it is repeated, and the carrier remembers what came of each visitor's last piece.

## Left open

- A courier who is back within a minute of a visit is not visited sooner for that.

## What a group without mail pays

`main.toml`, simulated, seed 1 only. A node with no carrier and no bag has no timer for mail.

| | before | with mail keys |
|---|---|---|
| on the air | 519.34 MB | 519.84 MB |
| datagrams | 3,256,996 | 3,252,780 |
| work of a node | 10.47 ms/s | 10.47 ms/s |
| p99 | 177 ms | 175 ms |
| the simulator's memory, for each node | 3,432 KB | 3,460 KB |

The rest of mail adds nothing: with it and without, that run's history is the same byte for byte, in the same processor time and memory.
