# Repair: comparing in a busy group, for a few bytes

**Overturned in part by [gossip](gossip.md) and [paths](paths.md).** Tallies and the ring stayed, but one asker now does all the fetching, and relays in the network
layer replaced routes and tunnels. We learned that reaching a peer is a matter for the node, and not for each of its groups.

## The problem

Anti-entropy alone has to be enough for every promise, and an idle node may send 150 bytes a second.
A version vector for 500 senders is 3 KB. A digest is small, but at eleven messages a second two members
never hold the same set at the same instant. And they are not *meant* to hold the same: a joiner is not
owed what came before it.

## Options, on paper

| | steady cost of one comparison | trouble |
|---|---|---|
| version vectors | 3 KB | a joiner has to take a peer's word for what it may skip |
| digests in 32 buckets | about 700 bytes, since some always differ | the same |
| a cursor into a fixed partner's log | 80 bytes a second | a new partner starts from nothing |
| **a tally for each person** | 18 bytes | |

Only the last was built. Each epoch's messages are a shelf, and a node keeps for each person the XOR of
the shelves that list them. Two members are level exactly when their totals for each other are equal. A
difference is dropped if some of the last few arrivals add up to it, which is Gaussian elimination over
128 bits. Otherwise shelves are listed from the newest until the rest agree.

Order needed no trust either: the *sender* signs, for each reader who could not read its previous
message, the last one that they could.

## Who is asked

- **Wrong guess: a random neighbour is enough.** A member whom the push missed does not know it, and with
  one random hello from each member, one in three such members hears from nobody. The next round may be a
  minute away. On 1,000 real processes two messages were still unshown after 70 s. After a message a member
  now tells the next one in the ring, which leaves nobody out.
- **Wrong guess: a member who has a route can say so.** Routes from stale knowledge kept each other alive,
  and tunnels were dug along them: idle.toml cost 1,800 bytes a second a node. A route now needs a fresh
  answer, and is passed on with only the life that it has left.
- **Wrong guess: telling everyone is cheap in a small group.** It is how news gets past a cut, but one dead member
  has all of them do it at every change: that was over half of the thousands of hellos in a slow heal. It is now paced, to five a
  second, and the last change is always told. Pacing those who are not bridges three times harder gained nothing.
- **A wiped node knows nobody,** so it can only be found. That is what the knocks are for, and they are
  half of the idle budget. At 30% loss they can take longer than ten seconds.

## What idling costs

`idle.toml` costs 304 bytes a second a node (simulated, seed 1; it was 422), against a target of 150. Its heal takes 0.7 s.
With nothing amiss a node sends 96: 67 of knocks, and the rest hellos. The split adds about 70 for as long as it lasts,
nearly all probes for those who lack news, and the two refreshes and the heal add the rest in bursts. Slower knocks would
break the ten seconds for a wiped node more often, and slower probes would save about 25. Neither was done.

## Tunnels

Members forward only what they may read. Swarm seeds 33, 212 and 220 had two readers of an epoch who could
reach each other only through later joiners. Encrypting the key to the reader's identity would have been
simple, and not forward secret. So the two open an ordinary link whose datagrams travel as items.
