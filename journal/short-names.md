# Short names

**The problem.** A push names its group by four bytes, and went to the first group that they fitted. An outside check ground a founding
whose ID began as a real group's did, invited that group's members once, and went away. From then on the real group heard no push, and no
message in it was called saved. We had asked of each short name how likely a collision is, and not what one costs someone who wants it.

**The rule.** Whoever chooses both halves of a collision needs only the root of the work: 2^48 hashes for twelve bytes, which is hours on a graphics card,
and 2^64 for sixteen, which money can buy. So a name must be one of three things.

1. **Wide:** 20 bytes, if anything is believed on the strength of it.
2. **Salted**, by whoever relies on it and after the things named were made.
3. **A hint:** every candidate is tried, and something wide decides.

| name | bytes | what a collision gave | now |
|---|---|---|---|
| a group, in a push | 4 | The group went deaf. | A hint. Each group that it fits gets the frame. |
| an update, a group | 16 | Two ledgers that differ for good under the same heads, and so no epoch that both halves enter. | 20 |
| a ledger's digest | 12 | Two members who never compare their ledgers, and a change that is never written. | 20 |
| an epoch's tag | 12 | Two epochs in one place on the disk, and a tie in the winner rule. | 20, since flat commits. |
| a key's commitment | 16 | Two keys for one header. | 32, likewise. |
| a person, in a roster or a route | 4 | A roster that would not decode, or a member who could not be routed to. | Rosters come from the ledger. A duty names readers by position, and a path its hops by 8 bytes, for which a match wins only a sealed datagram. |
| an epoch, in a brief message | 3 | Every message of that epoch is asked for again in full. | A hint. Up to four epochs that fit are tried, and the signature decides. |
| the prints of leaves | 3 | | Salted. |
| the digest of leaves | 16 | Two members differ over the colliders' own leaves, until anyone else's changes. | Unchanged. |
| a roster | 20 | | Unchanged. |
| a tally's hint | 8, an XOR | A needless repair. | A hint already: a sum of curve points decides. |
| the prints of twins | 4 | | Salted already. |
| a message's ID | 16 | A sender confuses two of its own messages. Twins are found by their bodies, not their IDs. | Unchanged. |
| a run | 5 | Nothing: it is drawn and not hashed, and counts only under its sender's signature. | Unchanged. |
| a safety number | 100 bits for each key | Each half has to be matched outright. | Unchanged. |

**For groups** we weighed two other cures. The whole ID in each push is 16 bytes more on every copy of every message. A number agreed for each
session is the shortest, but is state that a restart loses. Handing the frame to each group costs nothing until someone attacks,
and then one refusal for each group that they have ground and got the node to keep. It has one trap: a group must pass on only what it has
found to be its own, or it carries another group's news to the attacker.

The hash in the winner rule can be ground too, to no purpose: a member who wants to win can simply commit again.
