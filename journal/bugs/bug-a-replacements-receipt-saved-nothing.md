# A replacement's receipt saved nothing

**Fixed.** N9. Hang. Found by an outside test of the core with admins, organisations and mail.

## How it showed

In a group of three, what was written while one device was dead stayed `sent`, though its replacement and the third member held it.

## Cause

Only those whom the epoch lists were asked, and counted.

## Fix

An heir counts in its forebear's place, so never beside it. Its receipt must name the epoch.

## Cost

A query to each such heir.

## Tests

`replacements::a_replacements_receipt_saves_a_message_unless_the_first_was_its_lost_devices`, and the case `heirs/replacements_receipt_saves_nothing`.
