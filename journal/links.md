# Links: when to send again, and how much at once

**Overturned by [congestion](congestion.md) and [paths](paths.md).** Every datagram now leaves through one sender, in which retries, pings and handshakes spend a budget.
We learned that a window is no bound while a timeout frees it and pings go round it: a jammed node sent more than a healthy one, and so stayed jammed.

## The problem

A node is never told its link's rate, loss or MTU. Loss is random, up to 30%, so it says nothing about
congestion. Most peers get a datagram every few seconds, too few to learn much from each. QUIC was
considered and not tried: it reads loss as congestion and learns each connection alone. Sessions are
Noise IK, from `snow`; the retries and the window are ours.

## The window

One window for the whole node, since all its links share one radio, steered by delay.

1. *Shrink by an eighth on a slow answer, at most once a round trip.* Too slow for a link of
   256 kbit/s: the first bursts overflowed the queue, timeouts made live peers look lost, and detours
   round them added traffic. Swarm seed 130 took 9 s to let five members back in.
2. *Jump to what the slow answer implies.* But an ack also waits in its sender's queue. With commits
   spreading, everyone's answers were slow for the peer's reasons, windows fell, and on harsh.toml bulk
   got no room at all.
3. *Kept:* a fast answer proves room at once; only four slow ones in a row shrink it, since only one's
   own queue slows everyone; and bulk always gets one datagram. The implied rate settles near 245 KB/s
   on the 250 KB/s link, and near 42 on the 32 KB/s one.

A shared pipe is invisible to this window, so bulk to a far peer has a small one of its own.

## Silent peers

After a split, half of a node's peers are silent. Retrying 1 KB pieces seven times to each filled the
radio. A peer now gets less with each timeout, and in the end only pings. Two timeouts make it a
suspect, and its duties go to someone else. Seven make it lost.

At 30% loss that is strict: 8 KB once took 8 s on a radio that was idle for much of it (swarm seed 120694). Gentler
steps, together with ledgers of up to ten pieces as live frames, made slow swarm seeds about 5% faster. But with them four of five
seeds of `sites.toml` broke convergence, even with both switched off behind pipes, and without them two of four, each with less
air. We did not find out why, or which of the two did it. Both are out.

## Near and far

- Subtracting the guessed queue from the first round trip made far peers look near.
- Not subtracting it made near peers look far. So a peer is measured from an idle radio.
- On real processes a busy set-up made near peers look far three times running. Rows then skipped them
  as another site's: in one run of 1,000 processes p99 was 925 ms, and two messages were still unshown
  after 70 s. Distance is steady and a busy processor is not, so the three now have to agree; and what
  was learned about queues is forgotten after two quiet seconds. The simulator, which charges nothing
  for the processor, could never have shown this.

## The MTU

1. *Step down after sixteen large datagrams in a row have vanished.* With an MTU of 600 a quiet group needed more
   than ten seconds for that (swarm seeds 76 and 282).
2. *Send again in smaller datagrams what is lost three times, and step down when that keeps helping.* Every frame
   then gets through, and the first half stays. But a wrong step lasted a minute: in seed 200056, with no loss and an
   MTU of 1,200, the busiest node ended up sending datagrams of 240 bytes.
3. *Kept:* make both mistakes cheap. Halve after four misses, try double at once, and then ever more rarely.
   At 30% loss the limit does flap, for a fraction of a second each time.
4. *Added:* remember the largest size that has arrived. Until a full one has, two misses are enough and the first retry is
   already smaller. After that it takes eight.

## Thin links

Three swarm seeds in a thousand had not agreed after ten seconds, nearly all at 256 kbit/s. Failures are too rare to
steer by, so we steered by `settle_ms` over a few hundred slow seeds, and by the bytes of each kind of frame. Those sets
were chosen for being slow, and a change of timing alone moves their mean by about 3% and their failures by a quarter.
Read the small differences below with that in mind.

What the traces showed, and what was done:

| waste | fix |
|---|---|
| A request whose ack was lost was answered twice (seed 202912: 187 ledgers for 127 requests). | Frames are numbered, and delivered once. It costs two bytes. |
| Old hellos and answers queued behind each other. | A later frame on a *subject* replaces an earlier one. |
| A late ack did not stop the retry that was waiting. | It does. |
| Backlog made a node "busy" for ledgers, which go ahead of it. Long messages went ahead of ledgers. | Only what is ahead counts, and long messages have their own class. |
| Fourteen ledgers took turns, and all ended after five seconds. | One at a time: the first to have it can serve others. |
| When the whole network slowed, all peers seemed far and got the retries meant for a pipe. A lost one was probed every 3.5 s (109314). | Those retries need known sites. Six slow answers from *near* peers raise the floor, which a full pipe can't fake. Probes keep their pace. |
| After a hold, a burst of late acks made the usual round trip 3.6 s, and every wait with it. | An ack that took three timeouts does not count towards it. |
| Under a small MTU any pushed piece looked like progress of an awaited ledger, for 8 s (158544). | Only frames that no datagram could hold count. |

The first three, with the new search for the MTU, were not measured apart. The next three, with paced hellos
([repair.md](repair.md)), took 300 slow seeds from 46 failures to 15, but 13 seeds that never settled were dropped from
the set on the way. With all six, the heal of `harsh.toml` (seed 1) went from 45 s to 25 s, and the air from 254 to 203 MB.
A 30 s cut of `main.toml` stayed at a p99 of 179 ms, and went from 2.10 to 2.05 times the floor.

What was tried and not kept:

| idea | result |
|---|---|
| Pace by rate, in place of a window. To see the most that it could gain, nodes were *told* the true rate. | 12 failures in place of 20. Told 80% of it: 35. The busiest node is simply full, and an estimate that errs low would lose more than a perfect one gains. |
| Free a lost datagram's room as soon as a later one lands. | The swarm: 12 for 15. `harsh.toml`, four seeds: 5% more air, and heals of 19 to 47 s for 24 to 37. |
| Shrink the window three times as fast. | No change on `harsh.toml`, where windows were already about right. |
| Let the estimate of the rate fall below the least window. | 20 for 17. |
| Two acks for a large datagram when loss is high. | 13 to 17 for 15. |
| Longer timeouts, a smaller first window, a larger least one. | All within the noise. |
| Hide very late acks from the timeouts too. | 8% more air: behind bursty queues they are the truth. |
| Ledgers of over one piece behind commits. | 27 for 20. They are what everything else waits for. |

After that the tail was mostly waits, not bytes: see [swarm.md](swarm.md#small-groups-on-thin-links).

## The tail of convergence

We took the 138 slowest of 30,000 swarm seeds, and ran each with four other draws of the losses. To learn where the time goes,
the *mesh* was first made kinder, one way at a time. The mean time to agree was 6.5 s, and a difference is good to about 0.1 s.

| the mesh | change of the mean | failures of 552, from 43 |
|---|---|---|
| lets datagrams of up to 200 bytes past the cap | −2.5 s | 14 |
| has twice the cap | −2.3 s | 11 |
| loses half as much | −1.0 s | 15 |
| has no MTU | −0.5 s | 35 |
| never loses an ack | −0.3 s | 36 |
| (nodes fetch no backlog) | −0.1 s | 36 |

So it is the radio. The busiest node sends 27 of its 32 KB a second. A third of that is small datagrams, and two fifths of
its frames' bytes are retries. The first row suggested saying less, which was a wrong guess: none of the ways below of sparing
hellos gained anything. We did not find out why.

Each of what was kept, by leaving it out of 1,132 slow runs with a mean of 4.7 s:

| kept | without it |
|---|---|
| A datagram that a later one has overtaken is sent again after that one's round trip and twice the jitter. | +203 ± 51 ms, and 57 failures for 44. But `harsh.toml` sent 2 to 3% more with it on two seeds, as [before](#thin-links). |
| The largest size that has arrived is remembered. | +60 ± 49 ms here, and +152 ± 77 on the 552. |
| Acks that met a stall of over a second do not count towards timeouts. | Not measured in this form. Clipping *every* late ack gained nothing and cost 4% more air, so queues are left to count. |

Together with [the shorter waits](swarm.md#the-sixty-that-did-not-agree) and commits while listening, those runs went from 5.4
to 4.7 s, and from 62 failures to 41. A 30 s cut of `main.toml` sent 134.3 MB for 133.9, with the same p99. That, and
`sites.toml` (161 MB for 160), are one run each and without the last row.

Within the noise, or worse, and not kept:

- *Less talk:* not repeating a hello for 2 s (4% less air), no hellos to all while behind, rounds that wait for an empty
  queue or begin later.
- *Retries:* two acks for a large datagram, no back-off for a peer who is heard, one more timeout before bulk stops.
- *The window:* three datagrams of bulk that always have room, and a least window of twice or half the size.
- *Waits:* a cap on the usual round trip, half the patience for answers, asking the way again at each new target,
  committing without waiting for one's queue.
- *Bytes:* rows for a small group's commits, ledgers in turn with commits, steps without bodies when busy. Tickets
  to everyone, and ledgers without key packages, were plainly worse.

## The worst wait on real processes

On 1,000 real processes the very worst wait was 12 to 59 s, and in the simulator half a second. Whole rows missed
messages from a few senders, which had come to believe in sites on a flat network.

- **Wrong guess: a busy set-up had made some peers look far.** So a far peer who answers as a near one now has all
  the others measured again, and a relay leaves nobody to a crossing unless it sees sites too. Both are kept, and the
  worst wait was still 59 s.
- **The same senders failed in both runs,** which noise would not do. The driver read the clock once for a batch of
  datagrams. An ack that arrived while an earlier datagram was being dealt with seemed faster than the link can be.
  One such answer set `nearest`, and from then on *everyone* was far, steadily. The clock is now read for each.

| main.toml cut to 60 s, 4 × 8 cores, one run each | `shown_ms` p99 | max |
|---|---|---|
| before | 340 | 35,339 |
| with the first two changes | 267 | 59,186, and 2 pairs unshown after a 15 s drain |
| with the clock | 247 | 788 |
