# Strangers can keep out a colleague's invitation that a summary stands for

**Open.** Hang.

## How it showed

A node had 200 requests. A colleague invited it while it was away, and the group made 1,500 more updates. Two minutes after its return it did not have the group.

## Cause

A joiner is handed about the last 512 updates. Without its signed join the group is a request, and is erased for want of room before its past is fetched.

## What was tried

Nothing was built. The summary's word on the inviter [won't do](bug-strangers-group-is-no-request.md), since a colleague's node passes on a stranger's summary too. The signed join could be asked for before the group is placed.

## Cost

None.

## Tests

`strangers::known_issue_strangers_keep_out_no_colleagues_invitation_that_is_very_old`. With 600 updates the invitation is heard.

## Attempts to break it

None yet.
