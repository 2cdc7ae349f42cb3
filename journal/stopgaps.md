# Stopgaps: messages do not wait for a commit to be made

**Overturned by [flat commits](flat-commits.md).** There are no stopgaps any more.

Figures are from the simulator, one run each. [Performance](../docs/performance.md) has those of real processes.

## The problem, and how we knew

harsh.toml's `shown_ms` p99 was 5 to 7 s, against a target of 2.5, and we had put that down to its links. Sorting the slow pairs by when
their messages were due said otherwise. With no update under way p99 was 1.6 to 1.8 s. Of the slowest 1%, nine in ten had spent most
of their wait *at the sender*, behind the send gate. With that time taken out, p99 was 2.2 s in place of 5.0.

A removal shuts every gate as soon as it is known. [Its key travels ahead of its commit](keys-ahead-of-commits.md), but someone has to
make that commit first, and there are good reasons for them to wait: a starter who is behind must catch up, and after a heal one commit
should gather hundreds of tickets. So the waits that keep a storm down to a few commits were being charged to every message.

## Options

1. *Commit removals at once.* It undoes [the gathering](re-proposal.md), and in harsh each further commit costs the heal 4 to 6 s. Not built.
2. *Hold a removal back until its commit is ready.* The thief reads for that much longer, and it does nothing for heals. Not built.
3. **A key that needs no commit.** Messages already belong to a signed header and a roster, and not to MLS, and a removal's read key
   already reaches its readers by the door. So a sender signs such a header with a random key. Two forms were built:
   - *narrow*: the roster is the head's, less those who are out. Nobody reads whom MLS has not let in.
   - *seated*: the roster is everyone with a seat.

| `shown_ms` p99 | harsh, seeds 1 to 5 | storm, seed 1 |
|---|---|---|
| before | 4,967, 6,664, 6,215, 4,934, not run | 887 |
| narrow | 2,250, 3,417, 2,754, 2,484, 2,276 | 432 to 441 |
| seated (kept) | 2,429, 2,579, 2,664, 2,375, 2,208 | 436 |

The narrow form left single messages waiting for 4 to 11 s: those of joiners who were in no epoch yet, and of inviters who wait for
their guests. One such message to 120 readers is a seventh of harsh's slowest 1%. The seated form cures most of those, is the simpler rule,
and gives away little: a joiner reads from when the sender has the join, which anyone would have committed.

**Wrong guess: the wait before making one would matter.** With 0, 1 and 2 round trips, harsh's seeds 1 and 2 gave 2,264 and 2,815, 2,250
and 3,417, and 2,474 and 3,088. With none, storm made 27 stopgaps, and with two 13, for the same p99. It is one, so that an ordinary
removal, whose notice is right behind it, causes none.

## What it costs

- A notice to every member for each stopgap. Other senders use one that has reached them, so harsh has 10 to 23 in a run and storm 21.
  Air in harsh was 6.2 to 6.6 times the floor and is 6.4 to 6.7; in storm 4.5 and 4.7.
- Messages now flow during a heal, and compete with it. harsh's heal was 18 to 24 s and is 14 to 25; storm's were 2.5 and 3.1 s, and
  are 3.5 and 3.1. That is within what one seed differs from the next.
- On overloaded processors the gate was also a brake. late.toml collapsed once after this and other
  changes, and we have not ruled stopgaps out.
- For those seconds the key is one member's random number and owes nothing to MLS. It crosses the same links as the key of the
  removal's commit would have, so a listener needs the same stolen session keys for either. [The threat model](../docs/threat-model.md) says so.
- Clients see messages of an epoch that they never enter. They did already, from a branch that lost.
