# The settings backup stayed with the old shift

**Open.** Leak. I1002. Found by an outside test.

## How it showed

All three holders left and went off. An hour later a lost disk undid a removal and a block.

## Cause

Holders were chosen only when the content changed. Retries also came to ask the same three for ever, since their order followed from a wait that had stopped growing.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. Holders are reviewed at each change of members, and a backup with a block, a report, a deletion or a tail is compared every ten minutes, which replaces one who is down.

## Cost

Such a node makes one copy in memory every ten minutes, and sends none.

## Test

`consent::the_settings_backup_goes_to_the_new_shift` and `a_backup_holder_who_stays_off_is_replaced`. The case `consent/settings_backup_stays_with_the_old_shift`.
