# Randomness

**The problem.** The core took one seed at its start, ran ChaCha20 on it for as long as it lived, and seeded the links and MLS from that.
An outside check copied a real node's memory once, found the generators' keys in it, and ran them from the beginning. That gave the ephemeral key of
every Noise session, before the copy and after it, and so every read key that went through one. A refresh changed nothing, since it
drew from the same stream. Our test of a recording had only shown that another *seed* gives other keys.

**The options.** Nothing here was settled by a measurement.

| | why not |
|---|---|
| The core asks the system for each draw | It would do I/O, and the simulator would need a stand-in for it. One bad draw of the system's would be a bad key. |
| Reseed `ChaCha20Rng` on a timer | Between two reseedings the state still gives all that was drawn since the first. A copy made before a refresh, and within the same interval, foretells the refresh. |
| Erase keys, and keep a generator for each part | Each would have to be mixed, and the next one that somebody adds would be forgotten. |
| **One generator that erases its key, shared, and mixed at every wake** | Chosen. |

`Entropy` is [Bernstein's fast key erasure](https://blog.cr.yp.to/20170723-random.html). A clone is a handle on the same state, which
is what the libraries need that want to own their generator. It can't be seeded from another generator by `rand`'s traits.

**When to mix.** The first plan was each second and before a refresh. But a node also refreshes by its own timer, draws a key for any commit,
and an ephemeral key for any handshake, so the driver can't know which turn matters. Mixing at every wake needs no timer and no such
knowledge, for one system call and one hash. It has to come *after* the wait: what is mixed in before it lies in memory
for as long as the node sleeps. The simulator does the same, with bytes that follow from its seed.

**What is left.** The compiler may leave copies of a key on the stack. Such a key gives the draws of one turn, since the next turn mixes.
Noise's library keeps its own keys for as long as a session lasts.
