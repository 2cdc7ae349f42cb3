# A restored node forgot that a device was reported lost

**Fixed.** W2. Security. Found by an outside test of the operator's tools and the disk.

## How it showed

After a wipe or a restore, `group admit` seated the stolen device, which read.

## Cause

The report was one local row.

## Fix

Reports and finds are in the keepsake, where the later word holds, and go to the trustees at once. A device that is reported lost is no trustee.

## Cost

About 40 bytes of the keepsake for each. Until a trustee has answered, the node does not know.

## Tests

`reports_of_losses::the_last_word_on_a_device_outlasts_the_disk`, and the case `losses/restore_forgets_lost_report`.
