# The settings backup stayed with the old shift

**Fixed.** Leak. I1002. Found by an outside test.

## How it showed

All three holders left and went off. An hour later a lost disk undid a removal and a block.

## Cause

Holders were chosen only when the content changed. Retries also came to ask the same three for ever, since their order followed from a wait that had stopped growing.

## Fix

Holders are reviewed at each change of members, and all is compared every ten minutes, which replaces one who is down. One budget paces all copies.

## Cost

An idle node makes one copy in memory every ten minutes, and sends none. Retries may run 18 KB ahead of their 5 bytes a second.

## Test

`consent::the_settings_backup_goes_to_the_new_shift` and `a_backup_holder_who_stays_off_is_replaced`. The case `consent/settings_backup_stays_with_the_old_shift`.
