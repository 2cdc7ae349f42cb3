# During a schism, nodes remove people whom no person asked them to

**Open.** Wrong answer.

## How it showed

In [the check of the promises](promise-checks.md#7619206), the profile `schism` broke promise 6 on seeds 302 and 303, and held on 301. After the heal, nodes signed 7 and 11 removals that no client had asked for.
Three stood. The rest ended refused, since their starters lost their seats. In seed 302, one node removed five people in five seconds, and called each removal applied before that.

Neither schism lasted: both groups ended as one. In seed 302, node 32 removed node 0 5.5 s after the heal. That seat, which node 33 had given, was the only one that node 0 had left.

## Cause

It looks like the rule that [parts the sides of a schism](../docs/promises.md#3-convergence): someone who has a seat here, and goes by the other side's ledger, is removed after 3 to 6 s.
A node can't know then whether the schism will last. This is read from the records, and was not traced in the node.

## What was tried

Nothing yet. Without the rule, each side of a lasting schism lists members who never come to its epoch. Asking a person is left to try.

## Cost

None.

## Tests

`python3 outside/promises/check.py --profile schism --seed 302`, or 303. A seed does not fix the timing. `camps::known_issue_a_schism_removes_nobody_whom_no_user_has_named` shows the rule that is suspected, while
`camps::people_with_a_seat_on_each_side_of_a_schism_keep_only_the_one_where_they_are` expects such removals.

## Attempts to break it

None yet.
