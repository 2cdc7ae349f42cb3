# An invitation that waited after a restore undid a later leave

**Fixed.** Security. Found by a tester of the fix that caused it.

## How it showed

On real processes, a restored node was given a member's card while another member was off. That member then left, and was reported lost. When the listening ended, the node invited them again, and they read on.

## Cause

[The fix for updates after a start](bug-a-stale-disk-called-an-update-already-done.md) took a leave to have come before the request. No released code had that.

## Fix

Only this node's own removal lets such an invitation be made, at once, and only in the run that it was asked in.

## Cost

Someone who had left before the request has to be invited a second time.

## Tests

`early_updates::an_invitation_that_waits_does_not_undo_a_later_leave`. The case of an earlier leave has moved to that file's known issue.

## Attempts to break it

A tester found that a plain restart then [dropped the invitation](bug-a-restart-dropped-a-waiting-invitation.md). That is mended.
