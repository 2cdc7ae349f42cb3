# Seventy spokes on two hubs

**The problem.** In `hub-full-of-relayed-handshakes` 71 members hear only two hubs of 256 kbit/s, and the delay rises to 80 ms just before the quiet phase. One spoke was often still in an old epoch ten seconds later.
All figures are simulated, one run for each seed. The seeds are 1 to 16, and were tuned on.

## What the traces showed

1. **A spoke knew that it heard only the hubs, and did not act on that.** A muster's list counts once the sweep has borne it out, and a sweep rests while there seems to be a jam. The longer route looked like one.
   So the spoke went on greeting neighbours in the ring whom it had just sounded in vain, and followed no hub. Now a caller who hears fewer than three takes its own finding at once.
2. **A hub's survey made a place of the hubs and one more.** The spoke took that third on trust, so it had company, stopped following, and was left with no partner. Whoever has lost nearly all of its place now takes nobody on trust.
3. **Up to half of a hub's radio went on relaying between spokes.** Each sought a third partner, and fetched from it across the hub what the hub had itself. Behind that queue the spokes got ledgers without commits, and made rivals.
   A partner who does not follow this node has company, and knows what the rest know. In a large group a lonely node with such a partner no longer seeks others.

## What each gains

| | seeds that held, of 16 | its own seed |
|---|--:|---|
| before | 11 | late |
| 3 alone | 12 | late |
| **1, 2 and 3** | **15** | agrees after 0.5 s |
| those, and a node whose muster waits for a jam greets the one or two whom it hears | 16 | agrees after 0.4 s |

Without 3 the last row held three of the five seeds that had been late, and two of those took over 9 s. 1 and 2 were not measured apart.
The last row is not merged. It would add hellos to every deep jam, for a gain of one seed.

## What is left

Seed 1 is late, and five more take 6.6 to 9.2 s. With other changes to the mesh, 1 and 12 are late, and so is one of the four new seeds from 17. So the story has more margin, and not enough (K103). A spoke that has had one very late echo takes that for a jam, and puts off its muster for seconds.
