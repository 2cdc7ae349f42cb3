# A member who had just lost all links but one agreed late, even at 10% loss

**Partly fixed.** Lateness. Found by the check of the promises.

## How it showed

In [the check of the promises](../promise-checks.md#7619206), the profile `single` broke promise 7 on seeds 301 to 303, and again on 401. It has 72 members at 10% loss, and in each of six rounds three of them keep only one link.
In one round of each run, one of those three was late, by up to 4.2 s.

## Cause

The simulator shows it too, once the group has a past: talk, earlier rounds, and the maps and spent budgets that those leave. Traces of that showed these waits.

| the wait | cost |
|---|--:|
| The member spent its budget on repeats to peers who were gone. Without repeats nobody used up their tries, so it never found out that it was cut off. | 11 s |
| Its opening to the one peer who had answered waited for the budget's reserve, behind all those. | 10 s |
| It had once heard many of another place. It tried each in turn as its link, for 3 s apiece, and neither swept the rest nor heeded their echoes. | 17 s |
| Jitter, a held ack or a relayed way passed for a queue, and so a heal for a jam. Sweeps slowed, and new links were put off. | 3 to 6 s |
| Whoever went missing from another place was swept slowly, and then left to the gateway for the whole wait, even if only three were missing. | 12 s |
| A sweep paused for members who were back already. | 4 s |

## Fix

- A suspect whose repeat can't be afforded is pinged, from the fixed allowance for pings, unless a queue has been seen.
- A member at the *edge* deals with its last four *neighbours*, whatever the map says ([the rules](../../crates/tidewater-mesh/README.md#the-missing)). It sounds back whoever sounds it, and a neighbour's prompt echo pays for six datagrams of keys.
- When a link falls silent, the others of its place are swept again. Up to eight who are missing are swept quickly wherever they were, and a pause ends with its reason.
- The brake takes only a direct answer for a sign of a queue, less the time for which it was held, and only beyond the jitter.

| on seeds that were not tuned on | before | after |
|---|---|---|
| the profile's rounds, simulated, 32 of them: mean, most, late | 4.1 s, 28.2 s, 4 | 2.5 s, 10.4 s, **1** |
| the profile on real processes | broke in 4 runs of 4 | held in 4 of 5, in 4.7 to 7.5 s, and **broke in one**, with 11.3 s |

**Later, its own commit was not pushed.** Once it had the others' map, on which they are all at home, it gave the copies to relays whom it could not hear. Most members then got the commit by gossip, in 2 to 3 s.
Now its first neighbour gets the whole duty. With 72 members at 25% loss, the mean of 64 runs fell from 4.1 to 3.6 s, and the runs of over 6 s from 9 to 2. The fault was found in three of those.
None was late, before or after, but the test of that case had once taken 12.5 s, in a run that was not traced.

**Undone:** letting every prompt echo end the back-off and pay for keys, and not only at the edge. In `jams/small-pipe.toml` three times as many messages were then late.

## Cost

Those simulated rounds take a tenth more datagrams. A member at the edge can have four bridges where it had one. Up to eight who are missing cost each member 11 bytes a second apiece, in a large group too.
On a link with much jitter, a queue has to be a third longer before the brake believes in it.

## Tests

- `outposts::three_members_of_44_lose_all_links_but_one_and_then_three_others_do` plays the profile's rounds.
- `net::tests::edge` has the two waits for the budget, and `net::tests::jams::nor_is_the_end_of_a_cut_on_a_link_with_much_jitter` the false jam. Each fails with its fix taken out.
- `ten_seconds::the_commit_of_a_member_of_48_with_one_link_is_pushed_to_all`: without the fix two of its eight seeds take 1.6 and 2.1 s.
- The profile was run on seeds 24001 to 24005. On 24005 a member who had committed during a split was found 9 s after the heal. That run kept no logs, and is not traced.
  Two waits would fit: a node that hears nobody sends only 15 soundings a second, so that its lap takes 5 s; and the claim that ends a split calls nobody missing until the next survey.
- What is left is too rare for a cheap test of its own. The nearest is `ten_seconds::known_issue_a_tail_of_6_that_loses_a_quarter_of_all_datagrams_resolves_a_fork`.

## Attempts to break it

A tester made 10 runs at 10% loss, on real processes. Two were late, at 10.7 and 12.0 s.
