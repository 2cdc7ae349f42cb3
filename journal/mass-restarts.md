# Crowds that restart together

**The problem.** With [inquiries](network-crossings.md) on, 7 of 59 fields from 27011100 and 27011300 broke a promise, and five of those have a mass restart.
In 27011111, 27011114 and 27011128 the meters show that the cell's own air is what fills, and no thin link. 27011120 is like them. 27011122, 27011302 and 27011306 were not traced.

In the 36 s after 76 restart in one cell of 27011128, handshakes are 76% of its bytes, and a datagram takes 3.8 s. Nobody has measured a round trip yet, so each timeout makes room for more openings.

All figures are simulated, one run each. A run varies by about 40%. [The patch](mass-restart-trials.patch), on 1ba34687, has every trial behind a variable.

## What was tried

Tuned on 21 fields and 19 sites from 62000000, each cut down to its largest restart, of 20 nodes or more. A cell is the geometric mean of the p99 of `shown_ms`, and of the median and the p99 of `rejoin_ms`, in seconds.

| | | fields | sites |
|---|---|---|---|
| 0 | before | 1.55; 3.2; 9.0 | 0.76; 3.8; 9.2 |
| 1 | No sessions are opened ahead while listening, and a question is repeated ever more rarely | 1.79; 3.3; 11.2 | 0.70; 3.7; 10.6 |
| 2 | 1, and **slow start** | 1.58; 3.0; 10.7 | 0.58; 3.2; 10.5 |
| 3 | 2, and an inquiry lives 20 s, and attestations gather for longer on a slow way | 1.62; 3.1; 12.2 | 0.58; 3.4; 10.9 |
| 4 | 3, and no muster while listening, and greetings of the restarted in a lower class | 1.40; 3.3; 11.5 | 0.61; 3.4; 11.0 |
| 5 | 3, and inquiries within a place too | 1.66; 3.0; 11.6 | 0.65; 3.3; 9.4 |
| 6 | 1, and a harder slow start, for all frames | 1.53; 3.0; 11.3 | 0.62; 3.0; 10.3 |

Each held 20 of the fields, but 19 in the last row, and all of the sites. **No row moves the share that holds.**

Slow start alone was kept, since it ends the collapses. These are cut down in the same way, and were tuned on:

| | p99, s: before → with it | readings unshown |
|---|---|---|
| 27011128 | 86 → 69 | 799 → 0 |
| 27011114 | 34 → 23 | 0 |
| 27011120 | 10.6 → 6.1 | 0 |
| `sites.py` 2 | 5.1 → 0.5, but the worst cell only 6.8 → 5.9 | 0 |

The three fields still break `convergence`. In the link's own test, 48 nodes that each dial twelve send 4,384 datagrams, where they sent 7,438.

## One ledger, asked of all who attested it

A trace of site 62000036 showed a fault that came with inquiries as the default. A head had 30 attestations of one ledger that it lacked, and so 30 leads with no session.
Each request was overdue before its handshake had ended, so it dialled them all within 2.4 s, across the thin link. Now each further lead to the same ledger is due 1.5 s later.
To have only one lead would be weaker: a liar could copy a witness's digest, and stall.

## On new seeds: no gain that shows

Six of each generator from 62500100, cut down in the same way, without → with both changes. All twelve held either way, and none of them collapses.

| geometric means, s | p99 | worst cell | `rejoin_ms`: median; p99 |
|---|---|---|---|
| `fields.py --nodes 80..200` | 1.57 → 1.66 | 1.63 → 1.73 | 3.1 → 3.4; 12.2 → 13.2 |
| `sites.py --nodes 200..400` | 2.62 → 2.56 | 4.7 → 5.7 | 5.2 → 4.2; 13.8 → 11.3 |

That is too few to tell a fifth either way. The case for slow start rests on the collapses above.

## Wrong guesses

- **That the repeated questions were the load.** A listener greets its partner in every round: 1,000 hellos in each four seconds of 27011114. Without them the air was as full, since the pairs are the load.
  And `witness-is-merely-slow` was then late on 5 of 17 seeds, against 1.
- **That inquiries would do at home what they do abroad.** They trickle in, so the batches are small, and inquiries with attestations took as much air as the hellos had. The first messages then need most of the sessions anyway.
- **That a lower class would let keys pass the listening.** Every run came out the same, probably since such hellos are in that class already.

## What is left

- **These cells are short of air, however it is paced.** In 27011114 a node's share is about 1.3 kB a second, and it has to hear some 20 people. The air stays full for over 30 s.
- After a site's restart, everyone abroad who once had a session dials again and says hello, as the watch finds it gone. That is the largest kind of frame across the link, and goes on for over 30 s.
- In sites 62000014 and 62000036 the worst cell waits 11 to 14 s, though the p99 of all is about a second. That was not traced to its end.
- `sites.py` 2 at full size broke `convergence` before slow start, for joiners behind the link, with a p99 of 12.6 s. It was not run again.
- No forwarder was built for a site. Nothing was done about storms of commits, which none of these runs showed.
