# A lone member never learns by mail that admins refuse its update

**Open.** N4. Hang. Found by an outside test of the core with admins, organisations and mail.

## How it showed

A member who was cut off alone added someone while the others chose admins. By sticks its join stayed `applied`, and its later leave never arrived.

## Cause

A node gives way only to a peer who has been seen to refuse it for a while. A letter does not show when it was written, so mail drops nothing.

## Fix

None has been tried. A letter would have to name the one that it refuses.

## Cost

None.

## Tests

`sticks::known_issue_a_lone_member_learns_by_mail_that_admins_refuse_its_join`.
