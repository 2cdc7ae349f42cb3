# A member is stranded if every disk with the updates that it missed is lost

**No fix is possible.** Loss. Found by a developer.

## How it showed

A member is away. Someone joins, and the last other holder of the past is destroyed before the joiner has [fetched it](bug-the-ledgers-past-died-out.md), which takes a second in a young group and a minute in one of some months.
The member comes back, says `stranded`, and does not get the messages that only later joiners hold.

## Cause

Nothing that is left ties the group's ledger to the member's own.

## What was tried

The member could believe the joiner's summary. But anyone can make up one that seats it, so a removed thief could draw any member away.

The joiner could fetch all of the past before it joins. That was built, and breaks the ten seconds from a week's updates on. Nor does it help if the holders are lost during that fetch: the updates are then gone just the same.

## Cost

None.

## Tests

`past::known_issue_a_member_gets_back_although_every_disk_with_what_it_missed_is_lost`.

## Attempts to break it

None yet.
