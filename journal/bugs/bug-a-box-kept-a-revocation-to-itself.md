# A box kept a revocation to itself

**Fixed.** B7. Security. Found by an outside test of the operator's tools, mail and disks.

## How it showed

A colleague exchanged mail twice with a box that held a revocation, and the stolen device read his next message.

## Cause

Notices were compared only with contacts, and with whoever said a group's hello.

## Fix

A carrier and its visitor compare them too.

## Cost

A digest each way in half an hour. [Sticks](bug-a-stick-lacks-revocations.md) were mended later.

## Tests

`carriers::a_box_tells_a_colleague_of_a_revocation_though_they_share_no_group`, and the case `mail/box_keeps_revocation_to_itself`.
