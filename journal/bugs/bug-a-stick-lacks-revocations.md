# A stick lacks revocations unless its writer and reader share a group

**Fixed.** B7. Security. Found by an outside test of the operator's tools, mail and disks.

## How it showed

A colleague loaded the stick of a box that held a revocation, and the stolen device read his next message.

## Cause

On a stick, notices were only inside a group's letters.

## Fix

Every stick begins with a circular: the notices, under a key that follows from the organisation's ID. So a finder who has a colleague's card can read them, as any node would tell them over a link. A box outside the organisation passes a circular on only by stick.

## Tests

`revocations::a_stick_tells_a_colleague_of_a_revocation_though_they_share_no_group`, and the case `mail/stick_lacks_revocation`.
