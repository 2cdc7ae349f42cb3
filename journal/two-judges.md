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
