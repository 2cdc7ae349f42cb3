# A draft that readers had been given as late was called saved when its backup was put back again

**Fixed.** Wrong answer. Found by a developer, in random scenarios.

## How it showed

In one of 3,000 seeds of `roomy`. A draft in a backup was older than what another disk had sent, so it was [given as late](bug-a-draft-from-a-backup-was-shown-last.md), and not called saved. After a second restore it was called saved, though it was in no inbox.

## Cause

That time it came back from a member, and was not sealed again. Only the sealing looked at its date.

## Fix

Such a draft seeks no more holders once a message with a later date has come back too. The node forgets that if it restarts in between.

That seed still fails later, in [a way that has no fix](../../docs/known-issues.md#wrong-answers): all three disks are lost, so a saved message is left only as a draft in a backup, and that is late.

## Cost

A draft that was in turn, and was saved, also stays `sent` if its backup is put back again after its sender has written more. The sender can't tell those later messages from another disk's (`order::known_issue_a_leftover_that_was_in_turn_is_called_saved_again`).

## Tests

`order::nor_is_such_a_leftover_called_saved_when_its_backup_is_put_back_again`

## Attempts to break it

On real processes a tester saw the late draft stay `sent` after the second restore in 3 runs of 3. Before the fix it was called saved in 3 of 3.
But a draft that had been shown in order, and called saved, also stayed `sent` after a second restore if its sender had written again in between (3 of 3). That came with this fix.

## How it ended

A backup's draft now [goes back to its user](../drafts-in-backups.md). Its tests are now in `unsent.rs`.
