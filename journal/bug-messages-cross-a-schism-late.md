# Saved messages took over 90 s to reach a member on the other side of a schism

**Partly fixed.** Hang.

## How it showed

In [the check of the promises](promise-checks.md#8fe3c99), the profile `schism` broke promise 2 on seed 401. A group ended as two, and seven members of the smaller side had held seats on the larger one during the split.
For 70 s after the heal, at 5% loss, they got few of the messages of those epochs, while people who were simply out got theirs within 32 s. Then each got 40 to 190 in one burst.

Node 28, which had been removed and invited again nine times, was still getting them in bursts when the run ended, 95 s after the heal. It had never been shown 6 saved messages, and had been offered 22 only ahead.
Members of its own side had held some of those for 20 s. So they were probably late and not lost, but the record ends before it can tell.
In one more run that ended in a schism, with a longer drain on a busy machine, all came, the last after 104 s.

## Cause

Not traced. The bursts began just as the links stopped losing datagrams, which was also about a minute after the schism began. Either may have set them off.

Both fit one thing. On a strained network messages yield while a node's keys are unsettled, for most of a minute, and in a schism they never seemed settled. Members of the other side spoke of other ledgers and better heads,
every [unasked removal](bug-a-schism-removes-people-unasked.md) had everyone fetch every ledger again, and the ledgers of people without a seat wait for one ration of work. That is read from the code.

## Fix

The removals are gone. A node that says `schism` no longer puts keys first for the ledgers of the other side, or of those who are out, and follows up no head of someone who is parted.

**What is left.** In a simulated schism of ten at 20% loss, the backlog took 20 to 31 s on six seeds, against 26 to 33 s with only the removals gone. What remains has not been traced, and nor has the minute been reproduced.
After hundreds of updates, each node also judges the other side's ledger once for every peer who offers it, which takes seconds of work.

## Cost

If the other side of a schism can be joined after all, that does not go before messages.

## Tests

`camps::known_issue_what_is_owed_crosses_a_schism_in_fifteen_seconds_on_lossy_links`, which also demands that all has come within a minute. No test fails without this fix alone.
`python3 outside/promises/check.py --profile schism --seed 401` first showed it. A seed does not fix the timing, and few runs end in a schism.

## Attempts to break it

None yet.
