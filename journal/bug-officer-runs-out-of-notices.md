# An officer who has signed 256 notices can revoke nobody

**Open.** Security.

## How it showed

The 257th is refused with `too_many_notices`. Another officer, or the organisation's key, can still revoke that device.

## Cause

A node keeps 256 notices of one officer, which is all that bounds [an officer's thief](bug-revoked-officer-revokes-others.md). Nothing dates a notice, so none can make room for a later one.

## What was tried

Nothing was built. Any fixed bound is met at some point. The organisation's key could grant a new share, which would be a new kind of notice.

## Cost

None.

## Tests

`lost::known_issue_an_officer_who_has_signed_256_notices_can_revoke_another_device`.

## Attempts to break it

None yet.
