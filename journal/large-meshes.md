# Large groups in which not all hear each other

**Overturned by [sparse meshes](sparse-meshes.md).** Calls, ties and tunnels are gone. A node finds its own neighbours, and news goes from one to the next.

Figures are simulated, one run for each seed.

**The problem.** The outside check saw a member with one link take 11 to 57 s to converge in a group of 72. The swarm
never drew a group that large, so it now has `--large`: 60 to 140 members, most on a mesh with outposts, a chain, a
bridge, a star or sites. **31 of its first 60 seeds failed**, some with no fault at all. There were three causes.

## Nobody knew who the bridge was

A small group tells everyone when it has lost someone. A large one only goes round the ring, which closes over the
lost. A member who hears both camps notices nothing, and tells its next two like anyone else. And a joiner or a wiped node
with one link can't look for anyone: its one contact has to find it.

| option | why not |
|---|---|
| everyone tries everyone after a change | n² handshakes in every ordinary split |
| the lost are passed on in hellos | each step waits for a peer to be lost, 2 to 3 s |
| the cut-off side searches, when the knocks stop | no use to a node that knows nobody |
| **whoever passes over a member asks all to try it; one who reaches it is tied to both** | chosen |

Only the last was built. It replaces the search of a node whose neighbours are all silent.

- **Ties fed on congestion.** At first any answer to a call made a tie, and every tie was entrusted with all who
  were silent. On a full pipe all seem silent: one run sent 1,445 `Entrust` and 4,142 hellos across it in ten seconds. Now a member
  whom more than six reach gets no tie, and nobody calls while a queue stands.
- **Calls made ordinary splits dearer.** The short storm's air rose from 157 to 198 MB, as a hundred members called
  at once. They now draw lots, and wait after a heal: 166 MB against 156. That much is the price.
- **A gateway sent every item to every member itself,** since each row's copy came to it. It is now handed the item once.

## Nobody on the way had the body

A member holds only its own share, and no Welcome but its own. So a request may now ask its server to get what it lacks.
The server asks the author, or else whoever told it of the epoch, which leads back to the author with no routes at all. Tunnels
would have needed a route and a handshake first, and a ticket for one's neighbour makes a commit whose shares are stuck in turn.
This replaces both the rule for members with one link and the go-between of [sites](sites.md).

## A full pipe stayed full

Until a node knows that there are sites it retries at the pace of near peers, and it can't find that out through a full pipe.
One run offered a pipe of 128 KB/s each way about 800 KB/s for twenty seconds, with frames worth a tenth of that. Now two late
answers in a row show a *jam*: timeouts for those who may be behind it grow to its delay, and probes and sweeps wait. Of 36 seeds
with sites, 17 failed without it and 14 with. Timeouts that grow further with each strike gave 14 too.

**A site that restarts** knew nothing of its pipe, and sent 16,000 openings into it in one second. With 100 members on each
side it never settled (two seeds). Distances are now written down while there are sites: 15 and 18 s, which is still too slow. With 60
on each side it went from 15 s or more to 6.7 to 7.9 s, on three seeds.

## What calls cost

I had measured only splits with news. Calls can't tell the dead from the cut-off, and at first went on in quiet groups too.

| | without calls | at first | now |
|---|---|---|---|
| idle.toml, bytes a second | 274 | 1,402 | 390 |
| a shortened main-failures.toml, air over its floor | 1.93 | 2.53 | 2.09 |

A member now counts as missing only while news is fresh, and the gap between calls grows with the square of their number.
Idle was 336 before that last step and before other changes to the links, which were not measured apart.

## What is left

This is how it stood then. [Bridges](bridges.md#what-is-left) has what came of it.

- Of 40 seeds that were not tuned on (1000 to 1039), 6 fail: three with sites, two with chains, and one with outposts.
- Of 72 seeds with cuts, which the fixes were tuned on, 5 fail: stars of 67 to 92 around one or two hubs, and chains. One needs
  a tunnel to a wiped member whose only contact joined later.
- Of 36 with sites, 12 failed when last run. Most wipe or restart a crowd before anyone knows that there are sites.
- A pipe that adds no delay is never taken for one. With 100 members on each side of 1,024 kbit/s, steady chat jams it.
- sites.toml with half its pipes had not settled 24 s after its heal (one seed).
- Where sites are known there are no calls, so a joiner with one link into a site is not looked for.

## The collapse that the simulator could not show

With ties and calls, `late.toml` on 1,000 real processes and 32 cores never recovered from its first heal: the median wait stayed at 8 to
27 s for two minutes, and four promises broke. Simulated, the same code healed in 4 s. The runs below are its first 62 s, one each.

| code | heal | datagrams a second, 15 s after it |
|---|---|---|
| as it was | not in 32 s | 148,000 |
| IDs compared by their first word, no calls or ties, and two changes to the timeouts undone | 10.6 s | 25,000 |
| the same with those two changes | 14.1 s | 37,000 |
| calls and ties, but no search while any answer is late, and at most 12 ties | 15.3 s | 41,000 |

We infer that busy members were taken for lost, that a finder was entrusted with hundreds who then all answered, and that their ties kept
the processors full. That was not traced, and the share of the faster comparison was not measured apart. Twelve ties were too few for the hub of
a star, and its test failed. So it is the members who are tried at a time that are limited. `Entrust` and `Tie` from a removed member are now ignored: with one
frame to each of 31 members it had made their talk cost fifteen times the bytes.
