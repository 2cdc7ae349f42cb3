# A deleted group's leave and last messages never went by mail

**Fixed.** B6. Loss. Found by an outside test of files and mail.

## How it showed

Someone who had only mail wrote, left and deleted the group. Her node had no mail for anyone.

## Cause

Mail was written only for listed groups.

## Fix

A deleted group that had been the user's own writes mail until others hold its leave and its messages, or it is erased.

## Cost

A little more mail.

## Tests

`mailed::a_deleted_groups_leave_and_last_message_go_by_mail`.
