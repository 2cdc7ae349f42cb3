# An officer and one member can read anyone's history

**Open.** K43. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

That person is put out by it, and every member is shown both names. No node can tell it from a true replacement.

## Likely cause

A replacement takes only an officer's notice and one member's confirmation.

## Why no fix is possible

Take two histories. In one Ana's device is at the bottom of a river, an officer revokes it and names her new key, and a member confirms that. In the other her device is out of reach, and the key is the officer's own.
Every other node gets the same bytes at the same times. In the first the key is owed her history, and Ana has no secret left by which to show who she is. So whatever gives it in the first gives it in the second.

To ask for more confirmers only raises the number who must be in on it, and fails a group that has one member left. To let the old device object gives that right to its thief.

## Test

`reliefs::known_issue_an_officer_and_one_member_read_nobodys_history`.
