# A handover to a returner lacked what they had deleted with the group

**Fixed.** I3. Loss. Found by an outside test of changes of shift.

## How it showed

Someone left, deleted the group, was invited again and was handed the last hour. It had nothing from their earlier seat, and their map lacked a hazard for good.

## Cause

A handover left out what an epoch had listed all its readers for, in whichever seat. It did the same with an earlier handover that had been for them, or from them.

## Fix

Only their present seats count, in both places (`Node::lists_all`).

## Cost

A returner who has kept the group finds some messages in the handover too.

## Tests

The case `copies/returner_who_deleted_is_handed_nothing`.
