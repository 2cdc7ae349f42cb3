# Making one admin made another again, who had been unmade while the dialog was open

**Fixed.** Security. Found by a tester of the clients.

## How it showed

With no fault. An admin had someone's dialog open while a third was unmade. "Make admin" made both, and the third could remove anyone.

## Cause

The dialog kept the group as it was when it opened, and sent the whole list.

## Fix

The list is made from the node's at the last moment. That dialog, and the one for invitations, are drawn from the group as it is now.

## Cost

One more request.

## Tests

The last in `web/tests/admins.test.js`.

## Attempts to break it

A tester ran the first case again: Carl stayed unmade, and his removal of Base was refused.
The tester then made six changes while the last question was open: an admin unmade, another made, the same one made, the user unmade, the chosen one removed, and the group opened to anyone. The admins were right each time.
The refusal for one who had been removed says, wrongly, that they were never in the group.
