# Healing a large group: split commits, and losers who serve each other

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
