# A `chmod -R` passes for a restore

**Partly fixed.** B11, L4. Wrong answer. Found by an outside test of the operator's tools, mail and disks.

## How it showed

After a `chmod -R` that changed nothing, and a restart, a waiting message was `unsent`.

## Cause

The store tells a backup that was written in place by the times at which its files last changed, and `chmod` sets those too.

## Fix

Those times are needed only for a backup of the present journal: any older one has to be born again. A store that is closed has an empty journal, and now notes the births of its files in `closed`. If they are the same at the next start, it is no copy.

After a kill there is no such note. A journal whose mode was set then looks just like one that was written over with its own earlier state, and to let that pass would be worse.

At first the note was also written if the times had changed while the store was open, which mended the case. An outside test then copied a backup over a running node: it passed for the true store, and a removed member read on (L4). So that was taken back.

It is written again now, but only if no fold has found another journal or another fold's database among the files, the last fold is the engine's own, and all rows match its digest.

That left a `chmod` as a trap for the whole run: a power cut days later still passed for a restore. So the same check has moved from the stop to the fold.
A sync that finds the header touched asks for a fold. That reads all rows through a new connection, and if they are the last fold's it notes the new time. The journal needs no check, since the fold takes it from memory.
A fold that finds anything else notes no origin at all, for the rest of the run. Otherwise a backup that came after a `chmod` would inherit the good one.

## Why the rest has no fix

Two histories were played on one folder. In one the node is halted and has its modes set. In the other it is backed up at that moment, confirms another message, is killed, and gets the backup by `rsync -aI --inplace --delete`.
All seven entries of the store came out with the same inode, time of birth, time of writing, size and bytes. Only the times of change differ, and in both they are that of the operator's command. So no rule at the next start can pass the first and catch the second, which must be caught: it may have forgotten a removal.
A note that the running node writes on seeing the `chmod` would miss one that comes just before the kill, as in the case, or after it.

[The review of the limits](../limits.md#refuted) would make one small file anew with each sync. We timed only its system calls, 200 times each by turns on a busy disk: the median sync went from 0.15 to 0.52 ms. Every sync would pay that, also the light ones, so it was not built.

On real nodes, a `chmod`, a command and a kill 50 s later left the waiting message unsent before this change, and it went out after.

## Cost

One more file in the store, written at each stop. Each sync looks at two inodes, and the fold after a `chmod` reads the whole store.

## Tests

`copies::the_mark_outlasts_a_change_of_modes_before_or_after_a_stop`, `copies::the_mark_outlasts_a_change_of_modes_and_a_kill_if_a_fold_has_come_between`, both of `copies::a_backup_that_is_written_over_an_open_store…`, and the cases `restores/restore_over_running_node` and `restores/chmod_passes_for_a_restore`. What is left is `restores/chmod_and_a_kill_pass_for_a_restore`.
