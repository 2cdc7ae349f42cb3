# What arrived behind a dialog was marked read

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

On a phone, the roll call of an order covered the conversation. A mention and ten replies arrived, were never on the screen, and left no badge.

## Cause

The timeline took whatever was in its box for seen, unless the page was hidden.

## Fix

Nothing is seen while a dialog is open. The timeline stops at the first new message, and looks again when the dialog closes.

## Cost

On a large screen, what can be read beside a dialog stays unread until that is closed.

## Tests

"what arrives behind a dialog stays unread until that is closed" in `web/tests/unread.test.js`.

## Attempts to break it

On a phone's screen a tester sent 31 messages behind a dialog or the members' panel, in 4 runs, once with an urgent one and once with the phone turned. All 31 stayed unread until it was closed, and 22 to 28 after that.
