# Switches for the network

**The problem.** The network is being changed in steps, and any change of bytes or timing turns some of a dozen fault tests red, which pass only by the course of their seed.
A step must be able to land, and be measured against the old path from one build, before those tests have margin.

| option | |
|---|---|
| A Cargo feature | Two builds for each comparison, and code that is off rots unseen |
| An environment variable read in the core, as the studies' throwaway patches did | The core does no I/O, and two meshes in one test could not differ |
| **A value in the node's configuration** | Chosen. The drill and the program read the flag and the variable, and the core only gets the value |

There are at most two. When one goes on by default, it is deleted with the old path, which is kept as a patch here.

| switch | what it is for |
|---|---|
| `cross-once` | After a restart 400 to 700 pairs talked across one thin link. It is gone: [inquiries](network-crossings.md) are the default, and [turns](network-turns.md) were deleted |
| `heartbeat` | In a jam 52% of the air is acks, probes, knocks and hellos |

Both have gone, and [the mechanism with them](network-flow.md). It is at 1ba34687.
