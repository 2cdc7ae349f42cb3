# What waited on the page was given up when its node came back without its store

**Fixed.** Loss. Found by a tester of the clients.

## How it showed

A message was "Only on this page", and a draft was typed. The node started without its store. The message was never sent, and was on no screen until the group was accepted. The draft was gone.
A phone's message was given up likewise when the node was restored, though the phone was paired again. The page could also stay on "Welcome" after the node had its name back.

## Cause

The page took `unknown_group`, and a phone's 401, for final. It showed what waited only inside a conversation, and asked for the user's name only as it connected.

## Fix

Both wait. A message whose group is unknown, or is a request, is shown above every screen, where it can be deleted. It goes out once the group is back and accepted.
A draft is kept until the node takes it or erases the group. A page with no name asks again.

## Cost

After a lost store the message waits for a tap on *Accept*. To send would accept the group unseen, and someone who knows its ID can show a wiped device a false one.
A draft stays in the browser's storage for good if its group is erased while the page is away.

## Tests

The last two in `web/tests/waiting.test.js`.

## Attempts to break it

A tester ran the first case again in a browser, and nothing more. It held.
