# Links: when to send again, and how much at once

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
radio. A peer now gets less with each timeout, and only pings after three. Two timeouts make it a
suspect, and its duties go to someone else. Seven make it lost.

## Near and far

- Subtracting the guessed queue from the first round trip made far peers look near.
- Not subtracting it made near peers look far. So a peer is measured from an idle radio.
- On real processes a busy set-up made near peers look far three times running. Rows then skipped them
  as another site's: in one run of 1,000 processes p99 was 925 ms, and two messages were still unshown
  after 70 s. Distance is steady and a busy processor is not, so the three now have to agree; and what
  was learned about queues is forgotten after two quiet seconds. The simulator, which charges nothing
  for the processor, could never have shown this.

## The MTU

First a node stepped down after sixteen large datagrams in a row had vanished, through four sizes.
With an MTU of 600 a quiet group needed more than ten seconds for that (swarm seeds 76 and 282). Now
whatever is lost three times goes again in smaller datagrams, so every frame gets through whatever the
node believes. The belief only saves those three losses next time.
