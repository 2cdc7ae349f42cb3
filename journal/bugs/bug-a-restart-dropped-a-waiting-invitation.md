# A plain restart had an invitation that waited called already done

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a node that had just started was told to remove someone and to add them again, and was then restarted. The removal was applied, the invitation was called already done, and they were out.

## Cause

[An earlier fix](bug-a-waiting-invitation-undid-a-leave.md) made such an invitation only in the run that it was asked in, since a later one may be on a backup.

## Fix

One of an earlier run is made when the listening has ended, unless the disk has turned out to be old.

## Cost

None.

## Tests

`early_updates::an_invitation_that_waits_outlasts_a_plain_restart`

## Attempts to break it

On real processes a tester tried 12 sequences of removals, invitations and kills on a node that had started out of reach. In 10 the user's last word held.
In the other two the invitation was called already done, as is meant: the folder had been copied, or another member had removed the person too.
