# A backlog stopped short after a few seconds' silence

**Fixed.** I931. Hang. Found by `bench/crowded.py PROGRAM FOLDER 1 wipe=200000`, and traced by an outside test.

## How it showed

In 3 runs of 16 a wiped node lacked thousands of messages in some groups, with `to_go` 0 and their holder in reach.
It needs no wipe. If the holders stalled for 4 s while a returner fetched, 7 returns of 18 stopped so, until the group's check-in. In 3,000 groups that comes every 33 hours.

A change to [the store](../empty-scans.patch) and [those to the index](../large-lists.md) were suspected. Both were wrong guesses: they only changed when the node's thread was busy.

## Cause

The fetcher dropped its pull once the holder was down, and relied on the answer to one hello. The holder noted its duty to answer in a new pull of its own.
But it had an older pull, which had fallen due in the stall. When that went on, `Asker::resume` dropped the new one and the duty with it. The older gained nothing, so nobody spoke again.

## Fix

The fetcher [remembers](../../crates/tidewater-core/src/group/mesh/unfinished.rs) a pull that it gave up. If the holder is back, has said no hello for some seconds, and messages are still lacking, it goes on by itself.
That also serves in a large group, where no hello may come at all, since only a few have that duty.

A first fix also had the holder's older pull take over the duty, and had the fetcher go on at once. It cured the test too, but spoke in many cases where nothing was lost.
The holder's part is needless: a peer who has been answered once knows what it lacks, as long as it does not forget.

## Cost

One list of shelves, where the backlog would have stopped. Up to 48 pulls are remembered in each group.

## Tests

`backlogs::a_backlog_goes_on_after_its_holders_have_stalled` failed on 3 of its 12 seeds. `limits/backlog_stops_after_a_short_silence` is a race, and showed it on 0.4.0.
