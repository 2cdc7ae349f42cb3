# Who commits, and when

**Overturned by [flat commits](flat-commits.md).** Re-proposal is still a difference with ranked waits, but there are no tickets.

Simulator figures, one run each, on cut-down versions of the scenarios. They are from before split commits, when
the losers of a large group all rejoined. [healing.md](healing.md) has what replaced that, and later figures.

## The problem

After a heal the winner lacks the loser's updates, and hundreds of members need new leaves. Anyone can
commit the whole difference, and nearly everyone must not.

## First built: the head's author is first in line

It is the one member known to be alive and in that epoch, so it waited two round trips, and everyone else
by rank. A starter who was behind left its update to it. This is in the history up to the commit "Share the
relaying of pieces evenly".

It failed in a way that the abstract model could not show. **A commit fills in only its author's path of
the MLS tree.** Under steady updates the author was always ahead, so it made every commit, the tree
stayed blank, and every commit was as long as the group is large.

| 25 updates in 15 s, 450 members | pieces a commit | to reach everyone | `shown_ms` p99 | converged in 10 s |
|---|---|---|---|---|
| the author first | about 41 | 4 to 6 s | 1,661 | no |
| starters commit; ranks by hash | about 12 | 0.7 to 0.9 s | 721 | yes |

The second row also has even relaying of pieces (see `spreading.md`), so the commit's size is the clean
comparison. It had also made one member a leader in all but name.

## Kept

- A starter commits its own update as soon as it is in the best head that it knows. In a large group it now first
  [listens for a burst](bursts.md).
- Anything else waits by rank, drawn anew for each epoch, and not before the last commit has had time to
  spread. That time is worked out from its size and the link.
- Tickets go to one likely committer, the head's author, and to everyone only if that comes to nothing.
  Flooding them at once was the first fallback: on harsh.toml it sent 3,300 tickets every three seconds.
- Losers pass the advice to rejoin on to each other. With 50 winners and 430 losers, asking neighbours at
  random let tickets trickle in over six commits; passed on, 365 shared one.
- A lost refresh is redone by a ticket, not by an MLS Update proposal. One mechanism serves both, and it
  is not bound to an epoch. The price is a Welcome and a tree for each.

| storm, heal of | first working version | kept |
|---|---|---|
| a split with 29 updates | did not settle in 14 s, 11 commits | 5.5 to 7 s, 2 or 3 commits |
| 60 updates in one instant | did not settle in 14 s, 14 commits | 4.7 s, 3 commits |

That missed the target of 3 s. The time went to bytes: 280 rejoins were a commit of about 90 KB and a Welcome
with its tree of about 130 KB, which left one radio in a second and took another to spread, after a
second or two of gathering tickets. Most of those members now replay instead.

## Replay against rejoin

Both are built, and the member who is asked picks. At first it chose replay for up to twelve commits, if that moved
fewer bytes than a rejoin. A large group now replays up to 64, and at some more bytes, since a rejoin costs everyone a commit.

Wrong guess: a member who merely lacks one body may as well say
"rejoin". Each rejoin makes another member who lacks that commit, and storms never ended in 17 seeds of
25. The first cure was to refer the asker to someone who had it. Now the asker is given the headers, and fetches
the bodies from anyone. [The comparison with the peers](peers-figures.md) has replay of 400 commits beside a rejoin.

## The winner rule

The cost of (height, hash) shows in late.toml: 50 members who made twelve commits overturn 430 who made eight, and
the 430 move. We guessed that a rule that counts authors would spare that. It did not: see [winner-rule.md](winner-rule.md).

## A founder who could not keep up

Real processes found what the simulator cannot, because a simulated node computes in no time.
While 1,000 processes joined their groups on a busy machine, the founder of a 500-member group fell
behind. Joiners took a slow Welcome for a lost one and sent new tickets, each of which the founder
committed again: 157 commits, and 302 people still outside when the set-up gave up. The same delays
made near peers look like other sites, so nodes began to scout them, which added to the load.

Four changes, made together, so we don't know the share of each:

- A joiner in a large group whose ticket was granted waits twice as long each time before it sends
  another.
- A committer spaces commits of tickets further apart the more of them it has just made.
- A large group waits longer before it concludes that nobody holds a state and starts a new root.
- Round trips count as evidence of distance only while near peers answer steadily.

The same set-up then took 28 s. The 300 seeds of the swarm test still pass.
