# The user's own state

## The problem

Groups and messages come back after a lost disk. What only their user had decided did not: which groups were accepted or deleted, who was blocked, and what was read. Nor did an empty disk know its certificate, or anyone's address.
Five known issues came of that. A block after a wipe left old groups, the whole history was unread again, a device that had also moved was never found, a revoked one never heard so, and a liar could pose as a group.

## Where to keep it

None of the others was built.

| | |
|---|---|
| In each group's ledger | It would reach 500 members for one reader's sake, for good, and a block belongs to no group |
| In the identity file | A backup of that is made once, and read marks change all day. So it has only what is needed to reach anyone: the profile and six cards |
| With the organisation's contacts, as a certificate is | Someone who is in no organisation has none |
| **With three members of the user's groups** | Chosen. They are picked among those who answer, so no new session is needed |

An empty disk does not know whom to ask, and to ask everyone would cost a frame for each member. But its hellos already bear a mark that changes with each loss. So the trustee notices, and a plain restart costs nothing.

## Old copies

A version number would not do, since an empty disk does not know the last, and two lives can each have written one. So copies are merged. Seats that were accepted or given up, and read marks, only rise.
A block can be lifted, and can end a seat. So one that comes back counts as one in a backup does, until two trustees have answered and no doubt is open. A deletion that comes back signs no leave, and hides only a seat that has ended.

## Read marks

| | |
|---|---|
| One clock for each group | A message from beyond a split has a low clock, and would pass for read though it was never seen |
| That clock, and a digest of what lay below | Exact, but one message that is late or has expired spoils it for the whole group |
| **Two clocks for each sender** | Chosen. A sender's messages are shown in order, so it is exact. It takes about 13 bytes a sender |

A mark stops before a message that the user has skipped. A decision goes out within two seconds, and marks after ten minutes, at 5 bytes a second at most.

## What it costs

A cut of `main.toml`, with 480 nodes and 20 s of load, was simulated on two seeds, with copies switched off in a scratch edit and on. The drill accepts every group just before the load, so each node sends its copies once.

| seed | p99 from send to shown, off and on | slowest | air |
|---|---|---|---|
| 71 | 255 and 255 ms | 507 and 579 ms | 63.86 and 63.97 MB |
| 72 | 251 and 251 ms | 513 and 537 ms | 64.65 and 64.69 MB |

A user who reads a group of twelve all day sends under 2 bytes a second of copies, and an idle one none. A test holds both. Thin links were not measured.

## The liar

The papers say which groups their people were in. If a fetched ledger knows none of those but its giver, the node waits for them too. To wait for each one whom it lacks would have made every giver who is behind cost a wait.

## The drill

A scenario's wipe still leaves the bare secret, which is the harder case, and what an identity file of the first release is. Tests that need papers say so.
