# The steady flow: fewer bytes, slack on busy edges, and ways round a cut

**The problem.** [Heartbeats and slack](network-heartbeat.md) helped fields that jam, slowed the others, and stayed off. The plan was to send all pushes over a few standing edges, with packed datagrams and lazy acks.
The targets were 95% of fields held, a median p99 of 1 s, and a ninth of ten of 5 s. **All three are missed.**

All figures are simulated, with one run for each seed. A figure is the p99 of `shown_ms` in seconds. One run varies by about 40%, so a geometric mean of 100 has an error of about 5%.

## What is merged

| | |
|---|---|
| [Shorthand](steady-tail.md) | A text in Latin letters takes three fifths of its bytes |
| Fewer knocks at a late relay | Two in the first round and one more in each, where there were 6 to 16 |
| Ways round a cut | A duty that comes back at second hand is done. Other places are asked who hears a neighbour. A helper for one in a place serves the next who is silent there |
| Slack, always on | But only behind a queue of 0.3 s, and an ack waits only on an edge that is busy. It stretches the watch |

Heartbeats with tallies showed no gain of their own, and are deleted. So are [the switches](network-switches.md), since none is left. Their code is at 1ba34687, and [flow-trials.patch](flow-trials.patch) removes it from there.

## On seeds that nothing was tuned on

102 fields of 80..200 nodes, from 61500000. *Bad* are those of over 3 s. The first row has inquiries already.

| | held | with readings unshown | geometric mean | bad | mild | median | ninth of ten | air ÷ floor | seconds of full air |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| before | 91 | 2 | 2.12 | 14.3 | 0.71 | 1.82 | 32 | 3.58 | 1,284 |
| the last row without slack | 93 | 2 | 1.70 | 10.3 | 0.61 | 1.70 | 12 | 3.13 | 1,020 |
| all that is merged, with eager repair and answers on acks | 93 | 0 | 1.64 | 9.5 | 0.60 | 1.62 | 16 | 3.12 | 940 |

One run of the first row was stopped after 150 s, and counts as 100 s and not held. Without it the means differ by 3% less. First delivery is 21% of full air in the last row, and acks 17%.

**What is merged was not measured by itself on these seeds, and probably gains less.** Two parts of the last row were left out, since fault tests were red with them:

- *Eager repair* repeats long news at the first timeout, and gives news free probes at home. Where others answer it sends more probes in each round, the last with a whole piece. Four tests were red with it.
- *Answers on acks:* up to 400 bytes that wait for a peer leave with its ack, whatever rests there are. `a_senders_messages_are_shown_in_order…` then had its sender turned away.
  That happens on 23 of 60 seeds with it and without (K104), so it did no harm. It is the first to bring back once that story has margin.

Which parts to leave out was chosen by running those tests on their own seeds, so their passing shows no margin.

## What each change gains

96 fields of 80..180, from 61000000. These were tuned on.

| | held | geometric mean | bad | mild |
|---|--:|--:|--:|--:|
| before | 80 | 2.01 | 15.1 | 0.60 |
| A: messages never rest, go to a peer in doubt, and have a larger window; no backoff; every probe carries a piece | 80 | 1.78 | 12.7 | 0.55 |
| B: A and shorthand | 82 | 1.70 | 13.6 | 0.49 |
| B, with answers on acks and fewer knocks | 84 | **1.55** | 11.2 | 0.47 |
| B, with heartbeats and slack as they were | 83 | 1.70 | 11.3 | 0.55 |
| B, with three times the toll and the rests for upkeep | 84 | 1.63 | 12.1 | 0.49 |

108 fields of 80..150, from 61000100, all with the fourth row above:

| | held | geometric mean | bad | mild |
|---|--:|--:|--:|--:|
| no more | 97 | 1.73 | 8.2 | 0.69 |
| ways round a cut | 97 | 1.72 | 8.9 | 0.66 |
| and slack from a queue of 20 ms | 99 | 1.71 | 7.8 | 0.70 |
| the same, on busy edges only | 99 | 1.72 | 7.9 | 0.70 |
| the same from 100 ms, with duties that don't wait for it and go twice on more ways | 99 | 1.66 | 7.5 | 0.68 |

The ways round a cut show in no mean, since few fields need them. On the two where the faults were found, 61000025 went from 9.4 s to 0.8 and 61000017 from 3.0 to 2.1.
The rule of busy edges shows no gain here. Without it, `a_lossy_link_is_not_taken_for_a_full_one` failed.

## What failed

**A gains a tenth on fields, and ends congestion control.** Fields are fair, so their chat never overloads a link for long. The link's own tests do, and 13 of them failed: a full pipe was offered 315%, and a queue of 8 s stood for good.
Rests of 0.6 or 0.3 times their length, or of at most 8 or 4 s for a line, still failed some of those. New messages to a peer in doubt, and the larger window, each spoilt a rush at a queue of 20 ms. So the cheap rows of the last screening are not free.

**Slack that follows the toll** lost a tenth of such a rush, since lazy datagrams take no room in a window. Behind a short queue there is now no slack.

**Standing edges for all senders were not built.** The meters gave little reason to. With B, the slowest readings of bad fields waited for:

| a fetch | the sender's gate | repair | a sender's own queue | a duty that moves | the air |
|--:|--:|--:|--:|--:|--:|
| 35% | 19% | 21% | 10% | 5% | 5% |

Packing and lazy acks reach the last four at most, and slack with one relay for a range already has much of that. Bursts with `tight-backlog` take 4 to 8 s, where their floor is up to 5.
That bound is from the paths alone: the oracles were not run again. **The wrong guess was that the tail is mostly steady flow.** Most fields with a long fetch and no full air had a cut between two places.

## A node that is alone in its place

`fifty_whose_route_grows_as_losses_begin…` was red with most mixtures, and without any of them. The air was under a tenth full for the last 35 s, and only removed members lacked messages.
They were alone in their place on the map, so all their peers were behind a label. The rule that takes a level delay under hard braking for a longer route looked only at the way at home, and they kept a toll of 1.3 to 1.5 to the end.
Now a labelled way counts as home for a node that has had no ack at home for 16 s. The five tests of that story pass with it. The rule's range of 120 to 190 ms is still the fitted one.

## What is left

- After a fault, air stays 95% full of hellos, tips, acks and knocks for half a minute. 61000912 at 80..130 nodes has a queue of 20 ms, and its messages wait 10 s, since a rise in loss passes for overload. With A its p99 falls from 20 s to 6.
  A toll that could tell those apart would have A's gain without its collapse.
- `hub-full-of-relayed-handshakes` became late on its own seed. One spoke was told by a hub that it had found the rest, and then neither greeted the other for 4 s. [That is mended since](network-spokes.md).
  A `gossip.tell(child, cx.now)` in `sweep::on_found` mends this run, but `a_wiped_node_finds_a_lossy_way…` then failed, so it is not merged.
  It gives no margin either: 3 of 8 other seeds are late before this entry's changes, with them, and with that hello.
- `main.toml` was not compared: its run with these changes was stopped at 70 s, before its report. Nor was anything run on real processes.
- In jams of bridged meshes, surveys and musters send 8% of all datagrams, and draw as many echoes.
- `one-pair.toml` with four places never agrees within 300 s on 2 of 6 seeds before these changes, and on 4 of 6 with eager repair. It was not traced.

[flow-trials.patch](flow-trials.patch) applies to 1ba34687. It has every setting as `TW_X=name`, and the scripts for paired runs and paths. It is not for merging.
