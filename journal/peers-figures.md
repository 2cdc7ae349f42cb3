# Beside the peers

One program runs Tidewater and four published crates under the same conditions, and prints these
tables. It is outside the default build, and takes about 30 processor-minutes.

    cargo run --release --ignore-rust-version --manifest-path bench/peers/Cargo.toml

(p2panda-encryption asks for Rust 1.96, and builds with 1.95.) `--side` runs Tidewater or the peers alone.
All figures are from one run of that command, with seed 1, at commit `ed39982`. Tidewater's keys then came from MLS, and its
messages took an earlier tree, so all its rows are from before [flat commits](flat-commits.md) and the present [push](../docs/spec/sync.md#10-the-push-and-places).
**They have not been measured again,** so what is said below of who wins is said of that commit.
The link is that of [main.toml](../scenarios/main.toml): 20 to 30 ms, 5% loss
unless a row says otherwise, 1% duplicates, 2,000 kbit/s for each node. Time on the link is virtual.

## Spreading: iroh-gossip 0.101

500 members send ten messages a second between them, of 20 to 400 bytes. The first 15 s warm up and the
next 20 s count. Bytes are all that anyone sent, with IP and UDP headers. iroh-gossip runs with its
defaults (5 neighbours, an 80 ms graft timeout), and with the fastest of [five settings](peers.md) that we tried.

| senders | loss | | p50 ms | p99 ms | max ms | never shown | bytes a delivery |
|---|--:|---|--:|--:|--:|--:|--:|
| all | 0% | Tidewater | 79 | 137 | 180 | 0 | 357 |
| all | 0% | iroh-gossip 5,80,7 | 336 | 577 | 803 | 0 | 937 |
| all | 0% | iroh-gossip 24,5,7 | 147 | 241 | 318 | 0 | 4936 |
| all | 5% | Tidewater | 81 | 187 | 362 | 0 | 398 |
| all | 5% | iroh-gossip 5,80,7 | 372 | 613 | 843 | 0 | 1052 |
| all | 5% | iroh-gossip 24,5,7 | 153 | 251 | 326 | 0 | 5433 |
| one | 0% | Tidewater | 91 | 223 | 364 | 0 | 355 |
| one | 0% | iroh-gossip 5,80,7 | 132 | 191 | 268 | 0 | 628 |
| one | 0% | iroh-gossip 24,5,7 | 77 | 128 | 207 | 0 | 3338 |
| one | 5% | Tidewater | 96 | 255 | 422 | 0 | 389 |
| one | 5% | iroh-gossip 5,80,7 | 221 | 450 | 656 | 0 | 905 |
| one | 5% | iroh-gossip 24,5,7 | 92 | 181 | 303 | 0 | 5079 |

- **When everyone talks, Tidewater wins**: under a third of the defaults' p99 for under two fifths of their bytes.
  It knows the roster and needs no overlay, while Plumtree's one tree suits one sender.
- **When one member talks, iroh-gossip wins**: without loss even on its defaults (191 ms against
  223), and tuned at either loss (128 against 223, and 181 against 255), though that takes 9 to 13 times the bytes.
- It also needs no roster, and so serves swarms that are open or far larger than 500.

**Retransmission is not modelled but run.** iroh-gossip's state machine talks over real QUIC
(`quinn-proto`, from which iroh's own descends), one stream each way for a pair, through the drill's
link model. In its favour: it carries the bare text, unsigned and with no end-to-end encryption; peer
IDs are small integers; connections never close and send no keep-alives; it waits for no disk.
Tidewater's rows are whole nodes, with signatures, receipts, repair and syncs. Nobody dies or changes
keys here. iroh-gossip's rows are not exactly repeatable, since QUIC's randomness is not seeded.

## Keys

**These tables lean towards the peers.** They are libraries without a network, so they are charged
only their own messages, and their time is a floor: those bytes at the link's cap, with no loss, headers
or forwarding. Tidewater is charged every datagram on the lossy link until a second after it is done,
and the time that it took. CPU time comes on top for all, and is from a shared machine.

### Catching up: OpenMLS 0.9.2

A member misses 400 refreshes, made by 60 members in turn, and returns. Three do so for Tidewater.

| | KB, the member | KB, each other | ms on the link | CPU ms, the member |
|---|--:|--:|--:|--:|
| Tidewater's rejoin, member 117 | 261.6 | 3.6 | 1080 |  |
| Tidewater's rejoin, member 473 | 256.6 | 3.8 | 1150 |  |
| Tidewater's rejoin, member 131 | 247.3 | 3.7 | 1170 |  |
| OpenMLS, replay | 967.5 | 0.0 | 3909 | 1403 |
| OpenMLS, external commit | 107.2 | 2.3 | 488 | 41 |

- **The rejoin beats replay**: under a third of the time, for about a quarter of the bytes. Replay grows
  with the gap, and needs someone to have kept every commit. Our rejoiner's CPU time was not measured.
- **Replay wins on what the others pay**: nothing, whereas a rejoin is a commit for all 499.
- **OpenMLS's external commit beats both.** Like our rejoin it fetches the tree and makes one commit,
  but it needs a delivery service to order that commit. Our returning node also finds its peers and
  compares ledgers. Still, our bytes leave room for improvement.

### Sixty refreshes at once: p2panda-encryption 0.7.1 and beekem 0.7.0

A *young* group has just been formed. A *used* one has had those 400 refreshes; for p2panda, its
updaters have opened their pairwise channels. Tidewater is done when all 60 are reported applied and
all members are in one epoch. beekem needs a 61st update before the merged tree has a key. Tidewater's
CPU time is the mean of whole nodes and the simulator; the peers' is one bystander's.

| group | | KB to a member | KB from the busiest | ms on the link | CPU ms a member |
|---|---|--:|--:|--:|--:|
| young | Tidewater | 131.6 | 382.5 | 2560 | 55 |
| young | p2panda-encryption | 20.7 | 174.5 | 718 | 11 |
| young | beekem | 2116.0 |  | 8503 | 1113 |
| used | Tidewater | 124.2 | 464.7 | 3380 | 55 |
| used | p2panda-encryption | 16.7 | 141.1 | 584 | 5 |
| used | beekem | 258.1 |  | 1072 | 187 |

- **p2panda-encryption wins every column**, if each of its pairwise messages goes straight to its
  recipient: it has no forks to resolve. Broadcast, a member would get 8 to 10 MB. It pays elsewhere:
  *every* update costs its author 140 KB, where the average MLS commit above is 2.4 KB. This is its
  "data" scheme; its forward-secret "message" scheme adds acks from every member, and was not run.
- **beekem's floor is a third of our time in a used group**, and no update is lost or made again. It moves
  twice our bytes there, and sixteen times as many in a young group. Our time in a used group was 2.2 s at `9c799ca`, before commits were
  split and starters listened for a burst.
