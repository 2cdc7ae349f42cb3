# Healing a large group: split commits, and losers who serve each other

**Overturned by [flat commits](flat-commits.md).** Losers now enter the winner in one step, which any member can serve. We learned that a heal is slow
while it needs anything that only a few hold: each cure below removed one scarce object, and showed the next.

Simulator figures, one run a seed, unless they say otherwise. "Short storm" is storm.toml's first heal with half as
many updates, and "short late" is late.toml's first hold with 20 small groups.

## The problem

A heal in a group of 480 took 5 to 10 s in the simulator and up to 26 s on real processes. Ten are promised. The
losers all rejoined: 280 tickets to one committer, then a commit and a Welcome of about 100 KB each from one radio,
then more commits for those who had missed that one. A rejoin also blanks the tree, so the next commits are long too.

## First try: replay, fetched from everyone

Replay needs no coordination, so there are no stragglers. It needed three things.

- **The state where the fork began.** Only seven old states are kept, so they are now thinned out with age and cover
  64 epochs. A loser replays a few commits from before the fork, which it already has.
- **Many sources.** Anyone serves the pieces that they have. Each piece belongs to one of three lanes, and each lane
  asks one member at a time, so nothing comes twice.
- **Headers first.** Losers pass on the target and its headers, so that the few winners are not asked by all.

**It was worse: 10.7 s against 6.5 s.** Wrong guess: that commits shrink to a few KB once a dozen members have
committed. They averaged 22 KB through 15 epochs, because every removal blanks a whole path, top included.
Each loser fetched 385 KB.

## What is in a commit

Of those 22 KB a member can open 80 bytes. The rest is path secrets for other parts of the tree.

| option | a loser fetches | why not |
|---|---|---|
| rejoin, with only the part of the tree that is lacking | about 60 KB | still one committer, and its stragglers |
| one ephemeral key for all ciphertexts | 38% less | our own variant of HPKE, for too little |
| take the epoch's secrets from a neighbour in the tree | about 20 KB | means editing the MLS library's private state |
| replay a whole commit with the others' ciphertexts blanked | about 12 KB | the library has to be told that a signature holds |
| report the epoch once its read key has come | nothing | the rejoins still follow, after the ten seconds |
| **leave the ciphertexts out before signing, and deal them out by row** | about 50 KB | not plain RFC 9420 |

Only the last was built; the other figures are arithmetic. The idea is that of server-aided MLS and of the
split-commit draft, with rows in the server's place. It is 100 lines, in the crypto provider that we already had.
Groups of under 64 keep whole commits.

| | before | replay of whole commits | split | and the fixes below |
|---|---|---|---|---|
| short storm, heal | 6.5 s | 10.7 s | 4.8 s | 1.9, 1.9 s |
| its air | 472 MB | 564 MB | 180 MB | 149, 153 MB (a 3 s shorter run) |
| 60 updates in one instant | 5.8 s | 8.8 s | 6.9 s | 2.9, 3.2, 5.4 s |
| short late | 10.0 s | | 6.0 s | 3.3, 4.1 s |
| `shown_ms` p99 with an update every 600 ms | 268 ms | | | 200 ms |

The links were reworked between the third column and the fourth, and have a share in it.

## What it costs: a share can be scarce

Everyone used to hold every commit. Now a share is held by its row and its author, and if no member of a row was
on the winning side, by the author alone. If that one is gone too, the row rejoins.

- **A share sent to whoever's turn it was** often went behind the split. It goes to a member who has answered.
- **Everyone asked the author,** 120 at once on a thin link. Now one *envoy* a row does, and pushes what it gets.
- **An envoy went on asking authors** one by one, with winners beside it. Errands now have lanes of their own.
- **One cut-off member with twelve commits** had to serve 480 KB to 479 others, and did not settle in 12 s. A busy
  holder now gives out no piece twice, and envoys double in number only as the stall doubles: 9.1 and 11.4 s. And a
  member whom nobody answers spaces its commits: 6.5 to 8.7 s. That is still the slowest case on these links. Six
  cut-off members take 4.5 s. [winner-rule.md](winner-rule.md) has the other way out.

## Commits that were not needed

With the bytes gone, most of a heal was a chain of commits, each for one or two tickets.

- A joiner who was told "rejoin" sent a ticket, though the commit that added it by its card was on its way. It now
  waits for that first.
- A ticket was forgotten once granted, and so lost with a commit that lost. It is kept.
- A lost refresh was noticed only in the winner, one commit too late. Its ticket now goes out with the first headers,
  and to everyone, since among rivals the first author heard of is seldom the one who commits next.
- A notice with many joiners was cut into pieces, came late, and let up to seven members commit. It stays whole.

## Still slow

On harsh.toml's links one commit takes 4 to 6 s to reach 200 members, and a heal is still two to five of them.
The Welcome still carries the whole tree. The empty ciphertexts are two bytes each, half of what is left of a commit.

On real processes storm.toml heals in 5.8 to 8.7 s and late.toml in 6.5 to 16.8 s, about twice the simulator's times.
Replaying a run of commits on one thawed state was meant to help there; it was not measured by itself.

## What the outside check found in a group of 72

The swarm's groups are too small to split a commit, so none of this had been seen.

- **A head that nobody held stayed everyone's target for a minute.** Word of it was passed on with its remaining life
  less two round trips, and a hello that is sent again takes longer than that. Each hop now keeps three quarters. That
  cause is inferred from the code, has no test of its own, and on a jammed mesh such a head still lasted 40 s.
- **A member with a single link was granted ticket after ticket,** and no Welcome found it. It now has the member whom it
  reaches commit, and looks beyond its neighbours when all are silent. `one-link-into-a-large-group.toml` failed on
  6 seeds of 6 before, and holds on 16 of 16. That is only part of a cure: the outside check still sees 11 to 57 s.
- **A leave stayed pending for good** if the first member seen to hold it was in no epoch. That has no test of its own
  either.

## Where a heal's CPU goes

late.toml keeps 32 real cores full for ten seconds. We expected MLS to be most of that. A profile of the simulator over five seconds from the
heal (530 nodes, a hold of 20 s, 13 epochs, seed 1, one run each on a busy machine) says that nothing is most of it.

| CPU seconds | before | after |
|---|---|---|
| MLS: turning states into bytes and back, copying and zeroing those | about 6.7 | about 3 |
| MLS: processing the commits | 4.3 | 5.4 |
| the rest of the chase, which runs for every datagram | about 4.5 | about 3.8 |
| signatures outside MLS, mostly of messages | about 5.5 | about the same |
| handshakes | about 5.5 | about 5 |
| all | 46.7 | 41.5 |

- A state's bytes were copied and zeroed four times for each commit. They are now moved, and shared between clones.
- A new state stays *warm*: it keeps the library's group until it is left or written, so a run of commits loads none. Processing got
  dearer meanwhile. We think that it now meets the cold caches that loading used to fill, and did not check.
- Each datagram had a chasing node read its own key package from the disk, which the simulator hardly charges for.

Not built: keeping every state as a group, which by arithmetic is 7 MB more for a node of late.toml; the library without its index of the tree,
which makes a Welcome quadratic; and checking signatures in batches, which accepts some that the strict check refuses, so that members could
disagree. No signature worth counting is checked twice. About 10,000 handshakes come in the first second: some were held, and some answer calls that
were. **So this is a tenth, and not the cure.** The simulator explains less than half of what real processes spend.

## Rejoins that were not needed

On harsh.toml's links each commit after the first costs a heal 5 to 8 s, and we traced what they were for. Mostly it was one member who had given
up on a body that a hundred others held, and who often got it a second after sending its ticket.

| cause | cure |
|---|---|
| one lane had found a holder, and the other two went on guessing | a lane that gains tells the others, and so does a member who shows the way |
| a guess fell on the same empty-handed member four times | nobody is guessed again before the rest, and a share is asked first of those who are further on |
| a long answer was still arriving when the search ran out | its chunks count as progress |
| four seconds of patience, where a rejoin takes ten | at least as long as three pushes take |
| a ticket that was granted before the heal was granted again by its only holder | *not kept:* in a large group that holder forgot it once it was spent |
| a Welcome for two or three was sent whole to each, 37 KB a time, ahead of the retries of the commit | it is dealt out in pieces |

The file is harsh.toml's links with one group of 200, split 80 to 120 for 25 s with 20 updates, seeds 1 to 6. These were scratch builds that skip the
checks of signatures, which changes no timing. One seed differs from the next by 3 to 5 s, so a mean is good to about 1.5 s, and the cures were not
measured one by one.

| | heal, s | mean | commits | searches given up |
|---|---|---|---|---|
| before | 14.0 to 21.3 | 17.2 | 3.2 | 1.5 |
| the first two cures and the fifth, and no new sessions for a few pieces | 11.2 to 19.4 | 16.2 | 2.7 | 6.8 |
| and the third | 10.3 to 19.3 | 14.9 | 1.7 | 0 |
| *and* a commit in at least three pieces | 12.6 to 16.2 | 13.9 | 1.8 | 0.2 |
| *that*, with a spare for every two | 9.3 to 19.8 | 14.2 | 1.7 | 0.2 |
| *that*, but sent by the author to each row, with the usual spares (three seeds) | 15.8 to 21.8 | 19.5 | 4.0 | 4.3 |
| the third row, with commits going as urgently as messages | 13.1 to unsettled | over 19 | 2.5 | 0.8 |
| and shares too | 12.9 to 24.7 | 17.1 | 2.5 | 0.7 |
| with [stopgaps](stopgaps.md), and none of this | 10.8 to 24.5 | 19.5 | 3.3 | 2.0 |
| the third row and the last cure | 10.7 to 20.7 | 16.1 | 3.2 | 1.0 |
| and half the wait for tickets, and three lanes for longer | 11.1 to unsettled | over 18 | 3.5 | 1.0 |
| all six cures | 11.4 to 22.2 | 16.2 | 2.2 | 0.2 |

The fifth cure was a mistake. In short storm a rival beat the commit that had granted such a ticket, its sender had to send it again, and that
heal took 4.2 s where two others took 2.2 and 2.6. What was kept is the other five. With ordinary builds:

| seeds 1 to 6 | heal, s | mean | commits | `shown_ms` p99, s |
|---|---|---|---|---|
| before | 22.7, 23.7, 16.2, 14.2, 21.4, 18.4 | 19.4 | 3.0 | 2.7 to 4.3, mean 3.5 |
| after | 10.6, 11.2, 15.1, 14.2, 16.6, 11.8 | 13.2 | 1.8 | 2.9 to 5.3, mean 4.2 |

The scratch rows gained about half as much, so some of that is luck. We do not know whether the longer waits for messages are. Of seeds 1000 to 1039 of
`swarm --large`, five fail before and five after, four of them the same. None of the cures has a test of its own.

**Wrong guess: smaller pieces.** They did not shorten a commit's way (2.6 to 3.4 s to the median member, whatever their size), and nor did sparing
the relays' handshakes, so neither was kept. A hop's time is in its losses: a third of all datagrams go unacknowledged, and after two of those a
peer gets no bulk until it has answered a ping. Urgency did bring that down to 1.8 s, but the Welcome then took longer, and it is the last to come.

What is left is the wait for the losers' tickets, 6 to 8 s, and one commit with its Welcome, 5 to 6 s. A Welcome with only the changed part of the tree
would save the 1.5 s by which it trails the commit, and was not built.

## Catch-up, traced and not changed

In catch-up.toml cut to 75 epochs, nine of the ten have sent their tickets after 0.3 s, share one commit at 0.9 s, and are in at 1.7 s. The p99 of 2.9 s is
the tenth, whose disk is empty. Its ledger of 71 KB takes until 0.6 s, so its ticket just misses that commit, and the next waits 1.4 s for the first to
spread, which it has after 0.8 s. The Welcome takes 0.6 to 0.8 s. So a smaller tree would gain less than a shorter wait for whoever holds the tickets. That was not measured.
