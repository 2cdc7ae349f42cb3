# The app gave a member's old name in every group that was not open

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

With no fault. Two crews swapped names. An urgent message was put in the other's mouth, and "Add people" added the wrong one.

## Cause

A new name makes no event, and only the open group was polled.

## Fix

All groups are fetched again once they are four seconds old.

## Cost

That request, while a page is in view or events come.

## Tests

The last in `web/tests/chat.test.js`.

## Attempts to break it

A tester ran the first case again, once: two members swapped names while another group was open.
The bar and the list gave the new name, and "Add people" added the right person.
