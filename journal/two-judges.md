# Two judges

There were three: the drill's verdict, [the first outside check](outside-check.md), and [the check of the promises](promise-checks.md). The last two each had a relay, a client and a judge, and each new rule on members had to be taught to both.
Only the milder ran with the tests, and its own clauses never met the harder one's faults. So the first was merged into the second.

## What moved

| the first check's numbers | now |
|---|---|
| 2, 3, 5 to 10, 12 to 14, 16, 17, 21, 23, 26, 29, 47, 52 | The second had them already |
| 1, 4, 18 to 20, 22, 24, 25, 27, 28, 34 to 39, 42 to 45, 62 | 19 new clauses, and three wider ones. Every profile has them |
| 11, 15, 25, 30 to 33, 40, 41, 46, 48 to 51, 53 to 60 | 17 stories, in the profiles `quick` and `authority`. They play side by side, each on nodes of its own. One more, on the log, is new |
| 61, and the runs on real machines | **Gone.** They were built on its client and its record. The drill still runs on many machines, with real power cuts, and `revocation` and `theft` judge a revocation on one |

Two are narrower. Checks 15 and 30, on when a removal is settled and on a lost device, were judged under load, and are one story. `sealed_for_others` and `wrong_left_out` know only bounds once a node has been out, since it may then begin with another ledger.
Two are stricter. The stories of backups were not judged with the tests, and now are. A story whose scene is never set made a run unusable, and now breaks it.

On their first runs the moved clauses raised three false alarms, on a copied folder's token, an heir who is not left out, and a stale tap's error. They also found that the app breaks a tie by the end of an ID, where the API's page said the ID.

## A second reading

Someone who wrote neither judge read the first one's 62 checks, at eba72e7f, against the clauses. The stories have the same facts and limits. **But the merge had lost more than the table above admits.**
These are back, most in `commitments.py`, each with a forgery in the self-test.

| check | what had passed |
|---|---|
| 1 | A named holder that can't have had the message, if two others had it |
| 2 | `late` in place of `shown`, from a sender who lost no disk. A message under an epoch that nobody entered, which was then owed to nobody |
| 4 | A list of members that differs from the roster, at any node but one. Someone with no seat who ends as `joining` or `refused` |
| 5 | Someone who learns after more than ten seconds that they are out. That is back only in `quick`, which has the first check's load |
| 9 | An applied removal that names no epoch, or one that lists its person |
| 14 | A message for someone just removed by its sender, if that removal was later refused |
| 15 | Under load, a removal that is settled with nobody in reach. **One that falls with nobody told,** if its starter kept its disk |
| 16 | **A new disk that seals past a removal that a member in reach has,** if its earlier disks had never heard of it |
| 20, 21 | Two clocks for a message whose sender later lost a disk. One message accepted twice under one ID |
| 23, 34, 47 | Any 409 for a stale cursor. An update that is in no log. A start with no epoch at all |
| 61 | A revoked key in the last roster, a node that never hears of it, a message sealed for it after `lost`, and no replacement |

**Still narrower.** A lost device (30) is one story, and not under load. `sealed_for_others` and `wrong_left_out` know only bounds for a node that has been out, and clocks are compared only for a sender's first disk.
Check 15 also demanded that all holders of a fallen removal were put out first, which was the older rules' way for one to fall. That a starter was removed for cause, which is today's, is not checked.
`never_saved` and `never_shown` have the listed excuses for lost disks, where the first check lost too few disks to need any. Only 14 nodes are asked at the end, about their last 100 messages.

## What a tap may excuse

The format has the drill answer after five seconds, and members agree from ten seconds into the quiet phase on. No commit arrives in one instant, so a late answer breaks the second rule. The options, on 600 random splits of 6 to 14 people with lost disks, which heal as the quiet phase begins:

| | runs that break `convergence` |
|---|---|
| Five seconds, and no excuse | 17 |
| An answer at once, and no excuse | 0. Three broke `untrue_word`, and the two that were traced had two taps in one instant |
| **Five seconds, and ten for the answer's own commit** | 0 |

An answer at once was not chosen. It hides five seconds from every message that waits for a user, and a question at the tenth second would still raise a false alarm. So [the excuse was narrowed](changed-tests.md#three-excuses-read-again) instead.

## Long splits

The example `splits` plays four hours' updates, one every 1.5 s, in a group of five among ten people. Its last words give the expected members.

| | seeds | end as two | other members than expected | write unasked to someone removed | two until a user takes the ledger | mean taps | mean removals that fall |
|---|---|---|---|---|---|---|---|
| Before [the new rules](membership.md) | 60, from 1000 | 44 | 12 more | 36 | | 20.6 | 16.3 |
| Their first draft | 260, from 1000 | 0 | 2 | 0 | 11 | 3.6 | 0.1 |
| The same, for one hour | 150, from 2000 | 0 | 3 | 1 | 29 | 2.9 | 0.1 |
| The second draft, for one hour | the same | 0 | 0 | 0 | 38 | 2.9 | 0 |
| **046d4bb7** | **300, from 5101** | **0** | **0** | **0** | **16** | **3.8** | **0** |
| 341a02a6, with the four hours in full | 60, from 6001 | 0 | 0 | 0 | 3 | 3.3 | 0 |
| **a6d82806** | **300, from 7001** | **0** | **0** | **0** | **21** | **3.9** | **0** |

One hour found more than four. In the first draft, members who were out dropped removals that they had applied, crossed holds left nobody to tap, and nine held joins were refused for a seat that their starters had kept.
The drafts' counts of takings include those inside a side, where someone acted within 1.5 s of their removal. On the second draft, 2,700 random splits, 1,500 of them with lost disks, broke no promise, and one met a panic in the next layer's census, since fixed.

`storm.toml`, simulated, on seeds 5101 to 5103. The network layer differs between the rows too, most of all in the last. Of the two runs with no report, one met that panic, and the other's end was not traced.

| | p99, s | slower of its two heals, s |
|---|---|---|
| Before | no report; 4.6; 2.4 | 6.4; 4.3 |
| The second draft | 2.8; 2.9; no report | 4.7; 4.4 |
| 341a02a6, with holds in each | 1.7; 1.4; 2.5 | 3.8; 4.7; 5.7 |

## Can someone who was removed read?

In 6,000 random walks on 046d4bb7 a removed member and two friends used the shipped program and their backups, and the others said yes to everyone else. The removed member read nothing, and no member from before the removal leaked.
In six walks a newcomer wrote unasked to one of the friends, after it had come to hold the removal. By their stories each had got its ledger from that side. Five had frequent summaries, which fits the limit that the threat model gives for a puppet's summary. None was traced further, and nothing was forged.
