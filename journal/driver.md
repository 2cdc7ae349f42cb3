# The driver: one thread for the node and its API

## The problem

A node in a big group handles about 40 datagrams and shows about 12 messages a second, and has 10 ms of CPU a
second for all of it. A thousand share one test machine. At that rate every datagram finds the process asleep,
so the cost is in waking up, not in the work. And a message is shown only once it is synced, while forwarding
must never wait for a disk.

## What was measured

The core did not exist yet, so a throwaway stand-in took its place: no cryptography, one datagram out for each one
in, and one stored event for 30% of them. So these figures are the floor under the real node. The load was 40
datagrams a second (Poisson) for 30 s on loopback, with one client on the event stream; release builds; three runs
each, side by side on a 32-core virtual machine that was busy with other work. The wait is from the datagram's
sending until the client read its event.

| variant | CPU ms/s | times scheduled /s | threads | wait p50, ms | wait p99, ms |
|---|---|---|---|---|---|
| one runtime thread, one sync thread | 7.1, 7.7, 7.4 | 118 | 2 | 1.0-1.1 | 5.3, 2.4, 7.1 |
| the same on two runtime workers | 8.4, 9.5, 9.2 | 180 | 4 | 1.1-1.2 | 4.6, 3.6, 7.3 |
| the first, socket also polled for writing | 6.5, 8.1, 7.0 | 118 | 2 | 0.9-1.2 | 4.2, 6.8, 4.8 |
| the first, without `TCP_NODELAY` | 6.8, 8.4, 7.7 | 118 | 2 | 1.0-1.1 | 4.8, 1.8, 6.1 |
| the first, on the store with its own journal | 4.7, 4.9, 5.1 | 97 | 3 | 0.7-0.8 | 2.9, 1.3, 5.5 |

The first four rows are on the early store, which made a SQLCipher commit for each sync. The last is what ships.
Its resident memory was 16 MB, and it started in 13 to 31 ms.

Earlier runs on a busier machine were worse. At a load average of about 80 the first row took 9.5 to 10.7 ms/s and
the second 12.8 to 15.0. At 140 to 260 the last row took 5.7 to 7.7 ms/s with a p99 of 83 to 222 ms, and one start
took 3.8 s. Variants that ran side by side had their bad runs together, so the tail belonged to the machine, most
likely to its one disk.

## The choice

One task owns the node, on the thread that also serves HTTP. Handlers send it closures, which wakes no thread.
`strace` shows four system calls for a forwarded datagram: the poll, two receives and the send. Two workers cost a
quarter more CPU and were no faster. The price is that a slow closure delays forwarding, so events are read from
disk 128 at a time, and the app's index works on another thread.

One sync is under way at a time, and the next begins when it ends. That batches by itself under load, so there is no
delay to tune. The driver feeds a stream from a small ring in memory, and a client that falls off the ring reads from disk.

A failed sync drops the node and opens it again. Carrying on would need every part of the core to undo what it
believed; a reopening is just a crash, which the core has to survive anyway.

Datagrams are taken 64 at a time, and then the API gets a turn. With the real core, in the test build, 50,000 random
datagrams a second for five seconds raised peak memory by 36 KiB, and messages to the flooded node waited 3.6 ms at the
median and 19 ms at worst; in a second run, on a busier machine, 9.4 and 90 ms. Random bytes are the cheapest junk to turn
away, so this says nothing of a flood of well-formed handshakes.

## Where a thousand processes lose their time

main.toml's p99 on 32 cores was 274 to 365 ms where the simulator had 172, and we had blamed our own CPU time and the one disk. These are
20 s of it at 3466000, one run each, on a host that was otherwise quiet:

| | `shown_ms` p50 | p99 | `saved_ms` p99 | cores used by the nodes | syncs over 16 ms |
|---|---|---|---|---|---|
| on the disk | 78 | 175 | 137 | 8.3 | 4.8% |
| on a file system in memory | 74 | 169 | 102 | 6.9 | 0.8% |
| on the disk, beside some 18 cores of other work (30 s) | 144 | 419 | 373 | 8.3 | |

So the disk costs 6 ms of the main number and 35 of `saved_ms`, and the rest was the neighbours. A message to 480 wakes 480 processes in
20 ms, and each is scheduled about five times for it on one thread and four on the other. The node's own thread spends 21% in the kernel,
16% on curves, 12% in the runtime and 9% in the allocator, mostly on cold caches. Nothing there is worth a new design. A build with
whole-program optimisation and another allocator was begun and not measured.

## Wrong guesses

- *Polling a UDP socket for writing wakes the process after every send.* The first version avoided that with a
  deprecated API. It did save calls (454 polls in ten seconds against 814), but on loopback none of those slept, and
  the CPU time can't be told apart. So the plain socket is back. On a real network card, where a buffer is freed
  later, they may be true wake-ups; that has not been measured.
- *Nagle's algorithm will show in the tail.* It didn't, on loopback with this client. `TCP_NODELAY` stays, since it
  is free and other clients delay their acks.
- *The driver's cost is small beside the core's.* With a core that does nothing, half of the budget is gone. On this
  machine a process costs about 50 µs each time it is scheduled, so fewer datagrams and fewer syncs are what is left to gain.
