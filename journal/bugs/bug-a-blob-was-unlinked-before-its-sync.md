# A blob was unlinked before the sync that freed it

**Fixed.** Loss. Found by a review of the design.

## How it showed

By reading: a failed read looked like an absent row, and the file that it named was removed. In the simulator, a power cut brought back a bag's rows without their bundles.

## Cause

Blobs lie outside the transaction, and were removed at once, even by the node that only shows a full disk. A folder of files that could not be listed passed for an empty one.

## Fix

`freed.rs` keeps each until the next sync has succeeded, and none follows a failed read. A view's files can't be changed, and a failed list fails the store.

## Cost

Room comes free up to 3 s later. A node whose folder of files can't be listed does not run.

## Tests

`mail::syncs::no_blob_leaves_the_disk_before_the_sync_that_frees_it`, `blobs::a_view_changes_no_file`, `blobs::nothing_is_kept_that_follows_a_failure_to_list_the_files`.
