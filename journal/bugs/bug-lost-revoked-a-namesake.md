# `tidewater lost NAME` revoked a thief's guest, and the thief stayed

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

A thief added a guest under the owner's name, and gave the stolen device another, by a certificate of its own making. The officer's `lost Ana` said "Revoked.", and the thief read on.

## Cause

A member's own choice of name took the place of the one that it was enrolled by, and the command did not say whom it had hit.

## Fix

A name that nobody has verified is refused if the user is of an organisation, or if someone else was enrolled by it. The IDs are listed. The command says which device it has put out.
Without an organisation every name is its bearer's own choice, and the command says so.

## Cost

In an organisation it takes the ID to report a guest who was never enrolled.

## Tests

`organisation::an_officer_revokes_no_device_by_a_name_that_it_has_chosen_itself`

## Attempts to break it

A tester ran the first case again. The officer was refused and given both IDs, also for someone enrolled after the kit (2 of 2), and a device that had not been renamed was revoked by its name (2 of 2).
The name still put out the thief's guest and left the thief in, once without an organisation, and once for a colleague who is no officer and whose kit did not list the owner. Both times the command gave the ID and its warning.
With the mended code that colleague was refused too, and so was the officer (one run each). The case without an organisation was not run again.
