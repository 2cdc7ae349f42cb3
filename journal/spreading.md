# Spreading: two hops, by rows

Figures are from the simulator, one run each, unless they say otherwise. "Short main" is main.toml cut to
30 s.

## The problem

At 500 members a sender who sends every copy needs 600 ms of its radio. A tree is needed, and the
number that counts is its slowest 1%, at 5% loss.

## The shape

The slowest 1% is not decided by depth but by *two losses on one path*. With a retry about 70 ms after
a loss, worked out by hand before building:

| hops | paths with two losses | so p99 is |
|---|---|---|
| 3 (8 x 8 x 8) | 1.4% | the base and two retries, about 210 ms |
| 2 (16 x 30) | 0.75% | the base and one retry, about 185 ms |
| 2, the first sent twice | 0.3% | about 170 ms |

So two hops. Rows are ranges of IDs, which needs no agreement and gives a member the same neighbours
in all its groups. No three-hop tree was built; that row is arithmetic.

| version | `shown_ms` p99 | air / floor | commit |
|---|---|---|---|
| baseline, all of main.toml | 288 | 2.48 | `35454d6` and just before |
| short main: routes that are checked, a window steered by delay | 208 | 2.03 | "Cross to other sites once" |
| the relay's copy sent twice, detours only after four timeouts | 176 to 189 | 2.02 to 2.12 | "Share the relaying of pieces evenly" |
| with spare pieces | 178 to 181 | 2.09 | "Add spare pieces" |

The second copy costs about 3% of the air and bought about 25 ms. The air target of 1.8 is missed.
Of 5.2 MB a second in short main, the messages' own frames are 2.6, link headers and other first
sendings 0.9, acks 0.7, and retries and second copies 0.6. An ack for every copy is what lets a retry
come in 70 ms. Not tried: dropping the AEAD tag under the signature (3%), and compressing the text,
whose length would then say something about it.

## Large items

A whole commit on a young tree is 10 to 37 KB; [healing.md](healing.md) has how those came to be split. It is cut into pieces, and each goes to a different member
to spread, so its author sends it once.

- **Wrong guess: any neighbour will do as a relay.** A node's neighbours in other rows share its place
  in the row, so they all chose the same sixteen relays. A commit took 3 to 5 s to reach 450 members,
  and at an update every 600 ms the group fell behind for good. Relays now take turns by the piece's
  index, at the price of a handshake: 0.5 to 0.9 s.
- **A lost piece fetched the whole body from its author,** whom everyone asked at once. Now the missing
  pieces are asked of a neighbour.
- **The slowest piece set the time.** One Reed-Solomon spare for five pieces, and one more, brought the
  last member from 0.7-0.9 s to 0.5-0.6 s, for about 17% more bytes in pieces.

## Several sites

sites.toml has pipes of 64 KB/s. This took the most tries. Steady state,
25 s, no faults:

| version | p50 | p99 |
|---|---|---|
| rows serve their own site and two rows cross; "far" from one round trip | 2,850 | 20,303 |
| a full pipe no longer counts as the whole network slowing | 1,929 | 25,717 |
| far peers are measured from an idle radio | 831 | 18,249 |
| a site takes turns at hellos across | 772 | 14,565 |
| measuring is paced (it had reached 14,000 pings a second) | 641 | 5,582 |
| slower retries to far peers, and no second try at a late crossing | 161 | 3,197 |
| only a member measured near relays a site's row | 149 | 704 |

Later versions gave p99 from 565 to 18,859 on the same 25 s, so the last row was partly luck: now and
then both crossings of a message fail, and a whole site waits for repair. Every failure had the same
form. The pipe fills, everyone's retries and probes keep it full, and no single node sends enough to
see that it is the cause. What helped each time was making a *site* behave as one sender, by lots and
turns. A heal still took tens of seconds: [sites.md](sites.md) goes on from there.

The next idea was to let a site elect nothing but *name* itself (the lowest ID that is near), and spread
the names. Then an item needs exactly one crossing to each site, and a heal one fetch.
