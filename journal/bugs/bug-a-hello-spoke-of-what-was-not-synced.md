# A hello spoke of what was not on the disk yet, so a saved message and a settled removal were lost

**Fixed.** Loss. Found by a tester of the core.

## How it showed

On real processes, with a disk that hung in a sync, and a node that was then killed. No disk was lost in the first and third case.

1. A reader fetched a saved message from three holders who had left and deleted the group. They erased it within 3 s, and the reader never got it.
2. A removal was called settled on that node's word. After its starter was restored, the removed person read on, and nobody was told.
3. That node's view showed a removal. After its restart it wrote to that person.

## Cause

Receipts and events wait for the sync. A hello has the tally and the ledger in memory, and so has a view.

## Fix

A hello waits for the sync if its peer would rely on it: if the peer has made a removal that is not synced here, or if one of the two is out and a message that both may read is not synced. A node that is out does not rely on the tally of a peer who has yet to hear that.
`/v1/groups` and a group's view and updates are answered only once every removal is synced, but for those in strangers' requests.

## Cost

Such a hello, and all that its group says meanwhile, waits for one sync. While a disk hangs with a removal unsynced, those routes hang too, and the app and `status` with them.

## Tests

`leavers::leavers_destroy_nothing_on_the_word_of_a_reader_who_has_yet_to_sync_it`, `leavers::leavers_destroy_nothing_that_is_owed_to_a_reader_who_has_yet_to_hear_that_they_have_left`, `out::a_removal_is_not_settled_until_its_witness_has_synced_it` and `disks::no_view_has_a_removal_that_a_hanging_disk_lacks`.

## Attempts to break it

On real processes a tester ran the first two cases again. The reader got its message in 8 runs of 8, and in 2 of 2 the removal was not settled, and the view waited, until the disk went on. A view that waited was answered in 3 runs of 3, also when the sync failed.
Two gaps were found, both older than the fix. A reader who had the message in memory before it heard of the leaves still lost it, in 2 runs of 7. And the view of a colleague's group in which the user had only read showed an unsynced removal, in 4 of 4.
With the mended code that reader got its message in 10 runs of 10, and its holders erased the group only after its restart. The view waited in 3 of 3, two of them in a group where the user had only read.
Once the wait was narrowed to what the peer may read, the reader got its message in 11 runs of 11: four of the first case, two with a sync that failed, and five with the message in memory before the leaves. The view waited in 3 of 3.
