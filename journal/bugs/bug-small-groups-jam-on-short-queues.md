# Two dozen members on one thin channel with a short queue can jam for minutes

**Partly fixed.** Hang. Found by the review of cd740aa.

## How it showed

About one small swarm seed in 250 is stuck a minute after its load. `scenarios/jams/short-queue-is-taken-for-distance.toml` is one, and took 400 s.

On real processes, [the profile `thin`](../promise-checks.md#7619206) looks the same. With two dozen members on 256 kbit/s and a queue of 0.5 s, seeds 301, 302 and 303 took up to 62.4, 41.4 and 12.6 s to agree.
In seed 301 the channel dropped over half of all datagrams at its worst.

## Cause

**The senders did not slow down.** A full short queue has a steady delay, which is taken for distance, and loss was counted only when an answer came. Most datagrams left at a pace of 50 kB/s or more, where 2 would fit.
The budget let three retries follow each ack, which settles at a loss of 75%. Fetches of keys need no window or budget, and probes were a third to a half of all datagrams.

**But that is the smaller part.** With the drops cut to a third, about as many frames arrive as before. The channel is full of frames that do arrive: two in five are hellos, and in half of the
stuck seeds that we went through, [many were restored or wiped](bug-many-wiped-together-jam-their-network.md). Behind a full queue, half of the backlog that was begun was given up before it was whole.

## Fix

**The throttle** (`net/throttle.rs`; the rules are in [the protocol](../../crates/tidewater-link/README.md#sending)) is one pace for all that a lane sends, fetches of keys too, and probes get a share of it. A loss counts when it is noticed,
and only answers and a little time undo it. A receipt now replaces one that is still in line.

We took 52 swarm seeds that had been stuck or late on a thin channel, and ran them 81 times with randomness that nothing was tuned on. The seeds themselves were tuned on.

| | not drained after a minute | agreed late | mean time to drain, s | thousands of datagrams |
|---|--:|--:|--:|--:|
| without the throttle | 43 | 52 | 53 | 25 |
| with it | 36 | 55 | 47 | 19 |

So it ends about one jam in six, and does nothing for the ten seconds. It was not run on real processes.

Of 600 fresh small seeds from 23000000, 4 were late and 2 stuck. One of those was the throttle's own doing: it took the losses of relayed ways for a full buffer. Those no longer count.

## What was tried

One pace for all datagrams, rationed hellos and longer waits had gained little before. [The brake](bug-a-thin-link-stayed-jammed.md) at full strength made 81 of 300 seeds fail in place of one, since a small group on a lossy link looks just the same.

Some fifty changes were then switched on and off at random in about 2,500 runs, and their effects fitted. The error of each is 2 to 5%. None of these took more than 5% off the time to drain, and all the best together about 8%:

- rarer hellos about messages, no hello behind other frames, and fewer to former members; slower queries, and more patience with answers;
- commit turns and the giving up on a claim three times as long; no surveys, places or relays under congestion;
- pages of 3 kB; keeping backlog for a peer who is heard; halving datagrams more reluctantly;
- retries and keys that ride with acks, retries and first sends in one datagram, and acks held for 25 ms;
- a budget that earns less, can't be overdrawn, or holds back first sends and probes too; no express; more tries for a peer who is heard.

Timeouts that double made it 9% worse. What is left to try is less talk by design: shorter hellos, and fewer steps from a hello to the messages.

### A later look

Two causes were found in the worst of 4,000 more seeds, in which most of two dozen members had just started behind a deep queue. Neither is fixed.

- **All dial all, before any has measured anything.** The answer to a repeated opening gives no round trip, so a node spends its whole budget, which is ten seconds of its share. In seed 71002057, openings and their answers were half of all bytes in the ten seconds.
- **Soundings answer each other.** A node at the edge sounds back twice whoever knocks before its echo has come, and behind a deep queue every knock does. Only the lanes slow probes, and a node with no session has nothing in those. That seed had 21,700 probes in the next 30 s.

The rest is spread thin. In the ten seconds of 37 late seeds, a listener's questions and their answers were 25% of the bytes sent, fetches of keys 28%, other hellos 13%, commits 10%, messages 8% and probes 5%.
With half as much capacity again, two thirds of the late runs are in time. Most stuck seeds have members in doubt, who must each hear everyone twice, often through lossy relays.

Some sixty changes were switched on and off at random in 6,800 runs, with an error of about 2% each. Only a slow pace for openings, until the way has been seen to have room, gained clearly: 10% of the time to agree, where members restart.
With that, a dozen smaller changes and precedence for commits and repeats of keys, 1,105 fresh seeds on thin or lossy networks had 34 late and 14 stuck, in place of 45 and 18. Those runs had a cheap stand-in for the cryptography.
It was not kept, since `ten_seconds::a_chain_of_12_whose_links_lose_a_quarter_of_all_datagrams_resolves_a_fork` and a regression scenario then failed. These gained nothing:

- a pace for all but fetches while keys go first, which made the drain 10% longer; hellos with news as fetches; telling the tree of keys that came by the push;
- committing sooner after a start, which was 7% worse, or later; one hello for both a question and an answer; fewer hellos to former members;
- sending each relayed datagram twice on a lossy link, which helped long chains as much as it harmed full channels; more tries through relays;
- pacing only the repeats of openings; a smaller first budget, lead or express; a lower limit on what is taken for distance.

## Cost

No format changes. A very lossy link that is not full is sometimes throttled: 200 such seeds agreed after 1.1 s in the mean, in place of 0.9, and 5 failed in place of 3.
A member who leaves most datagrams unanswered can slow a node that sends it much.

## Tests

`net::tests::congestion::two_dozen_who_overfill_a_short_queue_are_slowed_though_they_need_no_window`: without the throttle they offer five times what the channel carries.
`jams::outposts_behind_very_lossy_relays_are_not_throttled` is the seed that the first version broke.
What is left: `jams::known_issue_a_channel_with_a_short_queue_drains_in_a_minute`.

## Attempts to break it

None yet.
