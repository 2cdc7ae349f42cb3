# Along a chain, each member found its neighbour only after the last had

**Partly fixed.** Lateness. Found by the review of cd740aa.

## How it showed

With no caps, a group of 60 that had just grown a tail of 6 took 11 to 16 s to resolve a fork. Members with one link, and halves with one pair between them, were late too.

## Cause

A quiet member does not notice that its links have gone until news reaches it. At each hop it then lost time in up to five ways.

- A lap of the sweep took 3 s, and one lost sounding cost another.
- Having heard one of the missing, it left that to its gateway for 3 to 6 s, though the gateway could not hear them.
- In a large group only an echo counted as hearing them, and not a hello or a push.
- If one of the missing spoke of a better head, the lead was dropped, as one for a bridge to follow. There was no bridge.
- A survey that heard one member of 70 took 6 s to be sure of the rest, and meanwhile did not greet that one.

## What was tried

Kept, and the first, second and fourth only without congestion:

- The first four laps take 0.75 s, as far as a place's 200 soundings a second allow.
- One who hears just one of the missing, who was of its own place, sounds that one again. If the echo is prompt it waits no longer.
- A hello or a push that comes directly counts as an echo does.
- A lead to keys is followed if its peer has just been heard directly.
- A survey that hears only one or two of a crowd greets them at once.

| seconds to agree, as mean and most | before, on 16 seeds | after, on 20 others that were not tuned on |
|---|---|---|
| a tail of 6 in 60, 5% loss | 8.2, 11.8 | 5.5, 7.1 |
| one link in 72, 25% loss | 5.4, 10.3 | 4.6, 8.9 |
| one pair between halves of 30, 10% loss | 8.5, 11.6 | 4.1, 6.1 |
| a tail of 6 in 60, 20% loss | not run | 8.6, 13.9: five are late |

The member with one link still took over 10 s on one of the seeds that were tuned on.

**Three ways to go further each broke `scenarios/near-pipe.toml`,** where too many members became links across a thin pipe: not waiting if few others answer (6 seeds of 8), the same with the second sounding but for someone of
another place too (1 of 10), and greeting the first two who answer any survey (1 of 5). So a pair that joins two camps still waits for the gateway.

**Then [the edge](bug-a-member-with-one-link-agrees-late.md) was added.** Along a chain the places overlap, and traces showed news standing for 7 to 16 s one hop from a member who lacked it: the tree led through someone who could not hear
that member, or a newer map had dropped it, or the news had come by the push and so was no rumour. A member at the edge now tells its neighbours. One who is itself missing sweeps at a gateway's pace.
A survey is not left to the senior who has just shown that it has another place, and a senior who is nearly the only one to answer is greeted without waiting for the budget.

| seconds to agree on fresh seeds: mean, most, runs that are late | before | with the edge |
|---|---|---|
| a tail of 6 in 60, 20% loss, 20 runs | 9.8, 15.0, 6 | 7.0, 8.4, 0 |
| the same at 25%, 32 runs | 11.0, 20.4, 16 | 8.5, 13.8, **5** |
| a chain of 12, 25% loss, 40 runs | 8.3, 12.6, 2 | 6.7, 10.4, **1** |
| one link in 72, 25% loss, 24 runs | 4.9, 11.2, 1 | 4.8, 8.0, 0 |

What is left is mostly chance. At 25% loss a sounding and its echo both arrive 56 times in 100, each hop takes a lap or several of all who are missing, and the hops come one after another. Quicker laps would be more traffic to the silent.

## Cost

Up to four more soundings for each find, and the first laps' soundings come sooner. `near-pipe.toml` held on the four seeds that were run with the final version, and healed in 4.0 to 6.8 s.

## Tests

`ten_seconds::a_group_of_60_that_has_just_grown_a_tail_of_6_resolves_a_fork` and `ten_seconds::a_member_of_72_loses_all_links_but_one_while_it_and_another_refresh` first showed it. They failed with 13.3 and 11.5 s, and now pass.
`ten_seconds::a_chain_of_12_whose_links_lose_a_quarter_of_all_datagrams_resolves_a_fork` is the chain of 12.
Still open: `ten_seconds::known_issue_a_tail_of_6_that_loses_a_quarter_of_all_datagrams_resolves_a_fork`.

## Attempts to break it

A second reader read the wait and the quick laps, and ran `near-pipe.toml` on six more seeds, before there was a brake. All held, and the four heals that were noted took 4.7 to 9.0 s, so the margin is thin.
