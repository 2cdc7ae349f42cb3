# A leftover was shown before its sender's older messages, which had come back behind a gap

**Fixed.** Wrong answer. Found by a developer, in random scenarios.

## How it showed

In seed 7106 of `roomy`, one of 300. A wiped node wrote, and restarted while that waited. An old message of its own came back without the one before it. A reader who later got them all was shown the new one first.

## Cause

A leftover followed none of an earlier life's messages that were behind a gap, since one of them might be waiting for an earlier sealing of that very leftover.

## Fix

It never follows one that is known to follow its run. Of the rest it follows all that came back before any other life can have had it: that is, unless the disk had turned out to be old between its writing and their coming.
So it does with all of a run whose mark a member had handed back by then, whenever they come. No wall clock has a say in that. Of those that came back later, it follows the ones that bear an earlier steady wall clock.

**Still open** in that last case, if the clock was set back across the first of two lost disks. A member keeps only the mark of a disk's last run, so one restart before the loss is enough. The leftover may then be shown too early, or be [given as late](bug-a-draft-from-a-backup-was-shown-last.md). Or it and a later message may wait for each other under the mark *ahead*, if its first sealing is lost for good, and a third message between them was missing.
The sender can't see into the gap. To follow all would trade the first for more of the second, with right clocks too. What is left to try is a second kind of name in the envelope, which a reader drops if it closes a circle.

## Cost

Such a leftover is offered ahead for as long as the gap lasts, like any other new message. The inbox's row on the disk has more fields.

## Tests

`scenarios/regressions/a-leftover-passes-an-old-message-behind-a-gap.toml` is that seed, which broke the order before and holds now.
`order::a_leftover_follows_an_older_message_behind_a_gap_however_the_clock_is_set` and `order::a_leftover_does_not_follow_a_later_message_that_bears_an_earlier_time` failed with the first form of the fix.
`order::a_leftover_in_a_backup_does_so_too_if_the_clock_was_set_back` failed before marks were used.
`order::known_issue_a_leftover_in_a_backup_does_so_too_if_its_life_never_heard_of_that_run` shows what is left.

## Attempts to break it

The first form went by wall clocks alone. A second reader broke it with a clock that was set back by an hour: a plain restart after a wipe gave the wrong order, and after a restore two messages waited for each other for good.
That reader wrote the second form, to which the marks were added later.
A tester ran the second form on real processes: a wipe, then one or two kills or a restore, with the clock an hour back, right, or an hour ahead. All six runs, none of them the open case, were in order.

## How it ended

A backup's draft now [goes back to its user](../drafts-in-backups.md). Its tests are now plain ones, in `order.rs`.
