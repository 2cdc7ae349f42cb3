# The drill: one director, two runners

All figures are from one 32-core machine that had other work at the same time, so wall times are
poor and each comes with the load average. Each is a single run.

## One director

**Problem.** A simulated run is worth something only if it is the same run as the real one.

The director and the link model read no clock and open no socket; a runner does. On smoke.toml both
modes made the same 159 sends and 18 updates, with the same 825 pairs in `shown_ms` and 668 in
`backlog_ms`. The median wait was 37 ms simulated and 48 ms real (load 35), which pays for CPU.

## The simulator's speed

**Problem.** full.toml has 15 million deliveries, each with a signature to check, and 30 minutes.

Nodes run in parallel within windows of the least link delay. For that, every queue that several
senders share lies *behind* the delay, and calls are handed to nodes 20 ms before they are due. No
other design was built.

| run | load | wall | CPU | peak memory |
|---|---|---|---|---|
| main.toml | 35 to 48 | 153 s | 782 s | 4.1 GB |
| full.toml, 24 threads, with its verdict | 44 to 168 | 1,614 s | 9,670 s | 67 GB |
| 300 seeds of the swarm | 35 | 3.4 s | 69 s | |

main.toml was meant to take well under a minute, and that has not been seen. Our first guess was that
one heavy node holds up each window. Timing every node in every window showed otherwise:

| phase of main.toml | CPU in nodes | the slowest node of each window, summed | wall, at load 40 |
|---|---|---|---|
| the first 8 s of set-up | 236 s | 16.7 s | 45.4 s |
| 12 s of load | 29 s | 1.0 s | 4.1 s |

So the windows would allow 14 and 28 cores to work, and what is lost is lost to barriers on a busy
machine. Over half of the CPU is Curve25519, and set-up alone is about 240 s of it.

We expected the disks to hold the same large values many times over, and planned to share them. In a
group of 200 that would have saved 33 MB of 301: messages are equal on all disks, but events and key
states are not. It was left out. full.toml therefore does not fit a small machine.

## The relay

**Problem.** Faults must come from outside the nodes, for 1,000 of them, adding under a millisecond.

A socket for each public address would be 12,000 on each machine of a full run. Instead each address is
a loopback address computed from the node's number, and a few sockets on the loopback device take them
all. The kernel's timestamp starts the delay, so time spent in the socket is not added to it. The price
is Linux only, and that two machines' shares need two network namespaces to run on one host.

| traffic | late p50 | p99 | max | dropped at the relay |
|---|---|---|---|---|
| 40,000 a second from bare sockets | 0.08 ms | 0.17 | 0.7 | 0 |
| 400,000 a second | 0.05 | 0.11 | 0.7 | 0 |
| 1,000 daemons around a stand-in core: 26,000 datagrams and 12,000 events a second | 0.08 | 0.19 | 3.7 | 0 |
| the same, counting its set-up, a burst of 240,000 on uncapped links | 0.09 | 59 | 93 | 0 |
| smoke.toml, while a swarm and a simulation filled every core | 0.14 | 4.25 | 50 | 0 |

All as root, where the relay gets priority. The last two rows miss the aim, which is why every report
gives its own figure.

### When the relay is the one who is late

In overloaded runs the relay was itself up to 30 s late, and the run was then blamed on the nodes. Three things changed. Its threads ask
for real-time priority, since a good niceness is only a weight, and hundreds of busy nodes outweigh it. Its queues are bounded. And a run in which
over one datagram in a hundred was 250 ms late, or was dropped by the relay, has no verdict. Counting the drops matters: a relay that
sheds its backlog looks punctual.

| real processes on 8 cores, as root, one run each | datagrams sent | late p50 | p99 | max | dropped at the relay |
|---|---|---|---|---|---|
| channel.toml, 150 nodes, jammed | 3.1 million | 0.06 ms | 0.14 | 4.7 | 0 |
| camps.toml, 480 nodes, jammed, with four simulations beside its second half (load over 100) | 3.0 million | 0.04 | 0.11 | 7.2 | 0 |
| harsh.toml, 300 nodes | 1.2 million | 0.08 | 5.5 | 21 | 0 |
| sites.toml, 300 nodes | 1.2 million | 0.06 | 6.8 | 40 | 0 |

We don't know why the last two are worse. These runs were not repeated with niceness alone or without root, so the gain of each change is not known.
The test stops the drill for half of every second, and expects status 2.

## What a processor costs

**Problem.** A heal that is quick when work is free can take for ever on a cheap device, and the simulator could not see it.

Timing the node's real work would be exact, but a seed would no longer replay. So the core counts its signatures, key agreements and passes over
a group, the simulator counts wakes, datagrams, client calls and syncs, and each has a fixed price. A node then works as the daemon does:
it reads all that waits, runs its timers, and sends, and each step waits for the one before.

The first prices were those of each operation alone. Held against whole runs they were **too low by half or more**. The error followed the number of
wakes, so we raised a wake from 30 to 120 µs, and a client's event from 58 to 200. That was a fit to the first four rows. The last two were run afterwards, with flat commits.

| ms of a core a second, the mean node | real | first prices | present prices | off by |
|---|---|---|---|---|
| 300 idle nodes | 1.29 | 0.36 | 0.90, computed | -30% |
| 400 nodes with main.toml's chat | 4.81 | 2.43 | 4.66, computed | -3% |
| smoke.toml | 8.29 | 2.84 | 5.78, computed | -30% |
| channel.toml, jammed (the simulated jam sent a quarter more) | 20.6 | 11.6 | 26.0, computed | +26% |
| harsh.toml | 9.15 | | 7.54 | -18% |
| sites.toml | 12.9 | | 11.0 | -15% |

All are from one virtual machine with 8 cores of an AMD EPYC. Only sums were checked: work that grows with a group's size and has no cryptography,
such as walking a ledger, has one flat price. So the simulator flatters a node that does much of that.

A first version dropped datagrams at a node whose work was free, if over 166 came in the same microsecond, as they do when a hold ends. Such a node now reads them as they come.

## Many machines

One director that commands all machines would be simpler, but then the drill is a service that runs what
it is sent. So each machine has a director with the same plan, and they share facts. Starters are drawn
by lots that don't depend on who else is eligible, so machines rarely disagree about whose turn it is.

Tried with a stand-in core as three network namespaces on one host: smoke.toml started its 18 updates,
and clocks were within 0.4 ms. Then one share was killed for 9 s and started again; its history went on,
and nothing was reported lost or shown twice.

The first plan for power cuts was to notice dead node processes. But a real cut takes that machine's
drill too, so it is the drill that comes back, from its own history.

## A thief who asks again

Three runs of storm and catch-up ended without a verdict: the removed node's request for keys got no answer. Asking
again only after `Busy` did not help, so the request is dropped, probably because a node with full queues sheds what
those without a seat send. The thief now asks every 2 s, within the same deadline, and still needs an answer for
every epoch. A review found that a second answer could then be taken for the next epoch's, so after asking twice it
listens for a whole deadline more, and tries every key that comes.

The guess was right. On catch-up.toml, simulated, the thief asked again five times, and four came 2 s after its request
had been dropped with 100 to 102 KB in the witness's queue. The fifth was not traced. The same rule dropped 3,600 frames
from former members in one small heal, so it has changed: see [long-splits.md](long-splits.md).

### The thief that was never answered

long-split.toml still ended so, every time, with no `Busy` either. We suspected the one rule that drops such a request without
a word: a node with full queues heeds nobody whom its ledger has never named. That was wrong, and neither reading nor a copy of the
file pressed into five minutes showed more. The whole run, with the witness's queues printed, did. It knew the thief, had room,
and had queued the answer. But it had served earlier thieves faster than its guess at its own radio, which nothing ever
corrected. That guess was by then ten seconds ahead, and is part of every timeout. So datagrams for thieves who had left held the window for that long, and no bulk went to anyone.
An honest node meets the same after a long transfer on a fast link. An ack now shows how much can still be in the radio
(`link::tests::a_long_transfer_on_a_fast_link_does_not_put_off_the_next_retry`).

The silent rule stays. Whoever meets it asks again, and is heeded once the queue has drained.

## Events that are read late

In a run of 12,000 processes five messages were judged saved too early, by 0.26 to 1.0 s, just after a heal. The code
allows no such thing: a receipt waits for the mark that covers the message, its key, its proof and its `Shown` event,
and `Node::synced` makes those events readable before it signs. But the event then queues on a stream behind a heal's
thousands, and the receipt does not. That run's lag itself was not measured.

| option | |
|---|---|
| a longer tolerance | hides as much as it forgives |
| the holder's cursor in each receipt | exact, but tells every sender how busy the holder's other groups are |
| polling each node's cursor | as late as the stream on a busy machine, and it costs CPU that the run measures |
| **the stream says when each sync ended** | the drill subtracts, for the sender's word too, and the 250 ms stay |

Only the last was built. It takes the node's word for the time, and can't be used on a node whose clock is set wrong.

## A holder that was written down late

late.toml on real processes (seed 2) had one `saved_too_early`: the holder's event was half a second after the
sender's "saved", and had no lag. But it and five others had the very same microsecond, which only the log gives: it
moves a record forward to keep the history in order, and a busy machine can hold up an observation between its
stamp and the log. That shift is now added to the event's lag, for the sender's events as for the holder's, and to a call's. When this
event really came is lost, so that run counts as broken.

## A card that comes before its move

A join waited for the *next* card of a node that had moved. On several machines that card can come before the move is
taken, and a machine that comes back takes old moves again, so the join and all later faults could wait for ever. This
was found by reading. Counting cards would go wrong at two moves with no start between them; the address on a card
says how many moves it is from, so that is compared. A wait of 30 s now ends the run as unusable.
