# On a revoked device, `status` and `doctor` did not say so

**Fixed.** Other. Found by a tester of the operator's tools.

## How it showed

They said that messages wait until the keys have changed, which never happens.

## Cause

Neither asked about the organisation.

## Fix

`status` warns of it, and `doctor` calls it a problem. A message is still accepted, since a ruling may take the revocation back, and a group of outsiders may never hear of it.

## Cost

None.

## Tests

`organisation::a_revoked_device_says_so_in_its_status_and_to_the_doctor`.

## Attempts to break it

Two testers revoked a device that was running, off, paused or restored, on real processes, and it said so each time. But one that is wiped afterwards has no certificate, so it takes no notice and is never told. No fix for that has been tried: `lost_devices::known_issue_a_revoked_device_that_is_wiped_says_that_it_is_lost`.
On real processes, `tidewater send` still gave an ID without a word, and the message was `waiting` for the keys for good. It now gives the same warning, on stderr.
The API answers 200 as before, for the reasons above: a client learns of the revocation from `is_lost`.

## How it ended

The user's own state now [outlasts a disk](../own-state.md). Its tests are now plain ones, with an identity file that has papers.
