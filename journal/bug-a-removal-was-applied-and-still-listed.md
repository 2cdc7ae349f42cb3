# After long splits with much turnover, the word on an update or a roster can be wrong

**Open.** Wrong answer. Found by a developer, in a regression scenario.

## How it showed

`scenarios/regressions/formers-owe-each-other.toml` passes on its own seed. With changes to the network layer that have not been kept, it called a removal applied in an epoch that still listed its person. So it was run on seeds 3 to 106:

| seed | what broke |
|---|---|
| 43 | Two rosters lack a member, and a schism was late to settle |
| 67 | A roster lists someone whose join was refused |
| 104 | A removal was refused as already done, and its person still had a seat |
| 18 | Only the ten seconds |

## Cause

None of them has been traced, so any may be the verdict's error.

## Fix

None has been tried.

## Cost

None.

## Tests

`known_issue_words_and_rosters_are_true_after_long_splits_with_much_turnover` in `simulated.rs`.

## Attempts to break it

None yet.
