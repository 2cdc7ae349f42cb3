# Saved messages took over 90 s to reach a member on the other side of a schism

**Open.** Hang.

## How it showed

In [the check of the promises](promise-checks.md#8fe3c99), the profile `schism` broke promise 2 on seed 401. A group ended as two, and seven members of the smaller side had held seats on the larger one during the split.
For 70 s after the heal, at 5% loss, they got few of the messages of those epochs, while people who were simply out got theirs within 32 s. Then each got 40 to 190 in one burst.

Node 28, which had been removed and invited again nine times, was still getting them in bursts when the run ended, 95 s after the heal. It had never been shown 6 saved messages, and had been offered 22 only ahead.
Members of its own side had held some of those for 20 s. So they were probably late and not lost, but the record ends before it can tell.
In one more run that ended in a schism, with a longer drain on a busy machine, all came, the last after 104 s.

## Cause

Not traced. The bursts began just as the links stopped losing datagrams, which was also about a minute after the schism began. Either may have set them off.

## What was tried

Nothing yet.

## Cost

None.

## Tests

`python3 outside/promises/check.py --profile schism --seed 401`. A seed does not fix the timing, and few runs end in a schism. It has no test in CI yet.

## Attempts to break it

None yet.
