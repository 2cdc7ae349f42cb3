# On a full disk, the first start after an upgrade or a restore failed

**Fixed.** O13. Crash. Found by an outside test of the operator's tools.

## How it showed

"can't write api.json", or "can't write api-token".

## Cause

0.1.0 left no spare file for the first, and a restore replaces the second.

## Fix

The token stays in memory until the disk works again. If `api.json` has no room set by, it takes that of the token's file.

## Cost

A second start before there is room makes another token.

## Tests

`disks::a_restored_folder_with_no_spare_file_starts_on_a_full_disk_and_keeps_its_new_token`.
