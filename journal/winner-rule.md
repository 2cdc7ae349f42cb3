# Which branch wins

The winner is the highest (height, hash). That counts commits and not people, so in `late.toml` 50 busy members overturn
430, and one member who is cut off can outgrow everyone. We built the alternative and measured it, and kept the plain rule.

## The alternative

It is in the history as **"Weigh commits, and let the heavier branch win"**, and the next commit takes it out. Each
header carries a running weight, and heads compare by (weight, height, hash): still a maximum over headers, with no vote,
quorum or clock. Weight alone won't do, since a commit that weighs nothing must still beat its parent. `tuning::SCALE` chooses
what a commit weighs:

- **authors**: 1 if its author is not its parent's, else 0.
- **reach**: 0 to 32, by the share of its author's neighbours that answer.

It is about 90 lines, and changes the header, every tag on the wire, the keys on disk and the API's epoch ID.

## What we measured

Simulated, in a group of 480 on the reference link, on top of "Keep a notice whole, and give up sooner on a share whose
author is gone". The history has the alternative on later code, where it was compiled but not measured again.

- **late**: the first hold of `late.toml`, with 20 other groups. 50 members are held for 30 s and make 12 updates.
- **split**: 200 and 280 members are apart for 19 s, and make 17 and 12 updates.
- **burst**: the same sides, and 60 updates at once, 0.1 s before the heal.
- **lone**: one member is cut off for 19 s and refreshes 12 times. The rest make 3 updates.
- **quiet**: the same, and the rest make none.

Each cell is seed 1 / seed 2. *Moved* is the members who entered an epoch that lost, and *welcomed* those of the first 480
who got a new leaf. The waits are p99, in seconds.

| case | rule | heal, s | commits | moved | welcomed | air, MB | backlog | shown |
|---|---|---|---|---|---|---|---|---|
| late | height | 4.7 / 3.3 | 2 / 3 | 0 / 429 | 0 / 0 | 243 / 245 | 6.0 / 4.2 | 0.6 / 1.0 |
| | authors | 5.0 / 3.7 | 2 / 2 | 0 / 429 | 0 / 0 | 241 / 246 | 4.6 / 3.8 | 0.6 / 0.9 |
| | reach | 4.9 / 3.6 | 2 / 1 | 0 / 429 | 0 / 0 | 245 / 245 | 5.2 / 4.1 | 0.7 / 1.0 |
| split | height | 2.7 / 3.8 | 1 / 2 | 285 / 282 | 3 / 5 | 156 / 164 | 2.1 / 2.9 | 0.7 / 0.9 |
| | authors | 2.0 / 4.3 | 1 / 2 | 421 / 408 | 4 / 22 | 154 / 162 | 1.8 / 1.9 | 0.7 / 1.0 |
| | reach | 3.7 / 4.9 | 2 / 3 | 287 / 282 | 4 / 22 | 163 / 166 | 1.9 / 2.4 | 0.6 / 0.9 |
| burst | height | 3.2 / 4.7 | 2 / 5 | 60 / 62 | 18 / 19 | 120 / 131 | 1.9 / 1.9 | 1.9 / 2.0 |
| | authors | 3.3 / 3.0 | 3 / 3 | 61 / 60 | 18 / 19 | 119 / 121 | 2.2 / 2.1 | 2.2 / 2.1 |
| | reach | 4.7 / 3.3 | 5 / 3 | 61 / 61 | 18 / 20 | 125 / 130 | 1.8 / 1.9 | 1.8 / 2.0 |
| lone | height | **over 12 / over 12** | 2 / 1 | 481 / 1 | 1 / 0 | 133 / 87 | 1.5 / 1.4 | 0.2 / 0.2 |
| | authors | 1.7 / 2.2 | 1 / 1 | 1 / 1 | 1 / 1 | 56 / 57 | 0.8 / 1.1 | 0.2 / 0.2 |
| | reach | 1.8 / 1.7 | 1 / 1 | 1 / 1 | 1 / 1 | 56 / 57 | 1.0 / 0.8 | 0.2 / 0.2 |
| quiet | height | **over 12 / over 12** | 0 / 0 | | | 60 / 64 | 1.2 / 1.0 | 0.2 / 0.2 |
| | authors | **over 12 / over 12** | 0 / 0 | | | 60 / 65 | 1.1 / 1.1 | 0.2 / 0.2 |
| | reach | **over 12 / over 12** | 0 / 0 | | | 60 / 66 | 1.1 / 1.1 | 0.2 / 0.2 |

"Over 12" broke the promise of convergence: the run ended with the group still apart. Swarm seeds 700000 to 700999 had one
failure under each rule, and the p99 of their last heal was 5.0 s by height, 5.1 by authors and 5.0 by reach.

## What it showed

- **Weights did not save the 430**, which was our reason for trying them. In seed 1 nobody left a branch under any rule: the
  few simply led on from where the many stood. In seed 2 the many lost under all three. Twelve commits by different members
  are twelve changes of author. We did not trace why they also won by reach. Twelve small weights may just beat one large one,
  and a commit that is made before its author has noticed the cut weighs in full.
- **They cure the lone member only if the others have committed too.** Otherwise its head descends from theirs, and any rule
  that lets a group move forward must follow it. So the fault there was never the rule: 479 members were fetching twelve commits
  from their only holder. That had to be mended in any case, and was by "Let a sole holder serve a whole group" and "Space out the
  commits of a member whom nobody answers". *Lone* then healed in 6.5 to 9 s, so weights would still be four times as quick there.
- Elsewhere the rules differ by less than two seeds of one rule do.

## What a liar gains

Nothing new, and it loses nothing. A member can already claim any height that is not absurd, and win. A weight can no more
be checked from afar: reach is its author's own word, and a change of author needs only a second key, which any member can
invite. But a weight is a second number that can be absurd or run out, and *reach* would tell everyone how well connected an author is.
