# A copy of a running node's folder passed for sound, and lacked saved messages

**Fixed.** Loss and wrong answer. Found by the review of cd740aa.

## How it showed

Of 20 copies made with `rsync` under load, 3 never started. Of 17 that were spliced at a random page, 2 ran and lacked 45 and 31 messages for good, with `doctor` content.

## Cause

A copy that is made across a fold has pages of two states. Each passes its own check, and nothing checked that they belong together.

## Fix

Each fold keeps a sum of all rows' hashes. A store whose files are a copy is read in full once, and set aside if it does not fit.

A copy is told by inodes and their times. Each start and each fold moves on to a new journal and notes its birth, so a backup that is written over the files in place is noticed too.
The same test tells the node that it has been restored.

## Cost

The first start on a copy reads all of it: 0.5 s for 41 MB in a test build. Its first page waits for the index to be built again. A `chown` or a hard link counts as a copy. The disk format is 7.
Not noticed: an image of the whole disk, and a backup from since the last start and fold that is put back in place with neither its times nor its header (`rsync -rc --inplace`). Neither is mixed.

## Tests

`copies::a_copy_that_was_made_across_a_fold_is_right_or_is_set_aside` is the case that showed it: 53 of 59 splices lacked rows, and now none does.
`copies::a_backup_that_is_written_over_the_files_in_place_changes_the_mark_once` has the ways to put one back.
Of 20 new `rsync` copies under load, 18 were whole and 2 were set aside. Real `rsync --inplace` was noticed with `-a` and `-rc`, with and without `--delete`.

## Attempts to break it

A second reader broke the first fix, which looked only at the header and at a journal's times, by writing a mixed copy over the files in place: 53 of 59 opened with wrong rows.
Another put older pages into a real store, singly and at random, and all 47 mixtures were set aside. Fourteen kills and stops under load were none of them taken for a copy, and a `cp -a` was.
But the app's index was not covered. With `conversations.db` from before a checkpoint and its log from after, the app had 543 of 549 messages, and now has all.
An index that was not closed is now read in full when the app first asks, and is built again if it does not fit its cursor (`keeper::tests::a_copy_whose_file_is_older_than_its_log_lacks_nothing`).
That slows the first page after a kill.

Someone else showed that it still missed a change to an entry, if none was made then (`keeper::tests::a_copy_whose_file_is_older_than_its_log_misses_no_change_to_an_entry`).
So checkpoints are now counted, on a page of their own and again beside the cursor, at the cost of two more pages in each.
A further reader broke that twice, and both are mended. The checkpoint of closing the index was not counted, so a copy that was made across a restart passed (the same test now has that case).
And in a folder whose name is not UTF-8, the log's size was never looked at, so it grew until the user did something (`keeper::tests::the_files_log_stays_short_…`). Both tests failed before.
A copy that was made in the middle of a checkpoint could still have the new count and old entries (`keeper::tests::a_copy_that_was_read_in_the_middle_of_a_checkpoint_misses_no_change`).
So the index now notes the store's mark, and every copy is built again from the log. Its drafts, read marks and dismissals are carried over (`keeper::tests::a_copy_keeps_what_the_user_has_read_…`). By reading only, a second reader found one blemish: if the index was behind its log, and a group was deleted and joined again in between, its old draft comes back.
