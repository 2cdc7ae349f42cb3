# Meters for the air

**The problem.** Two studies ([air](network-air.md), [sites](network-sites.md)) found what fills a jam, each with a throwaway meter: thread-local state in the core, one thread only. The network's next steps are judged by those figures, so every simulated run should have them.

| option | |
|---|---|
| Keep the studies' patches | Global state in the core, and two meters that disagree in details |
| Count a datagram as its first frame, as `--tables` did | Packing several frames is one of the planned steps, and a repeat by timeout was counted as whatever frame had last been sent |
| Write the account into the history | No client can see it, and a history should be the same with and without |
| **The link notes what it seals, and the drill does the rest** | Chosen. Nothing is noted until the simulator asks. A waybill travels with each datagram, so it works on any number of threads |

News is counted at its receiver, once its frame is whole. A test holds the history of a metered run to that of an unmetered one, byte for byte.

**A wrong first try.** "Crossed already" was first counted when a datagram left the channel. But pushes to a site without power cross its link and reach nobody, so the one fetch of those messages passed for a second crossing:
0.39 of what was fetched in one test, where 0.31 was true. It now counts only what has arrived. The study's 70% was counted the first way.

It does not see a node's own cap, and real processes have no account. Its cost in processor time was not measured by itself.
