# Paths: who is down, and through whom to reach them

## The problem

The first design had twelve ways to an unreachable peer and fourteen reasons to ping. Routes belonged to a group, and tunnels ran a second
link inside the first. Each loss of a peer woke every group.

## One detector

It counts timeouts in a row. A detector by elapsed time, such as φ accrual, needs steady heartbeats, which an idle node can't afford, and
would blame a peer whom this node had had no budget to try.

On `harsh.toml`, with no fault, about five peers a second were found to be down. Losses there come in runs, and the estimate of loss
was a third of the truth: it left out peers who had used up their tries, so few tries led to a low estimate, and that to few tries. Now those count,
and tries and pings both grow with it. On a full channel with a short buffer, 26 peers were found to be down before the window had shrunk. Now no missed ping
counts while answers meet even a short queue. Both went to none in the runs that had shown them.

## One path

A peer has one session, and its datagrams go directly or by a source route. As in SWIM, a peer who is silent is also probed through a neighbour.

| option | why not |
|---|---|
| A routing protocol. | It costs air while all is well, and the mesh below us already has one. |
| Frames passed on within a group, as before. | A relay has to be a member, and every kind of frame needs its own detour. |
| One hop only. | A chain of camps needs more. |
| **Each relay puts its own path in place of the next hop.** | Chosen. Routes grow along a chain by themselves, and relays keep no state. |

We built only the last. A relay with no path passes a probe on to all its neighbours if it has at most four, and else to one that has been of use.
The tests join the ends of eight single nodes in a row, and of four camps of six.

An ack goes back the way that its datagram came, so a way is used only once it has worked in both directions. A relayed peer is tried directly again
after 0.4 s, and then ever more seldom.

## What a partition costs

With a probe every 350 ms for each peer who lacks news, and a relayed one beside it, `idle.toml` cost 392 bytes a node a second. Over half of the probes' bytes were
relayed, and could never arrive. Now probes slow to one in 4 s for each peer, or about one a second for the node, since any answer has all tried
again. Neighbours are tried as relays twelve at once, and then one every 3 s. That made it 177, and with fewer hellos to those who had missed
a push and fewer check-ins, 110. The heal took 0.4 to 0.5 s throughout. Searching sparse meshes has since added to that cost.

The price: a lone bridge among thirty neighbours, which is not a member and so does not gossip, can take a minute to find.
