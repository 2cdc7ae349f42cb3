# A jump to the end skipped what arrived after the user had asked for it

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

The user wrote a message, or opened a group, while the page was out of reach of its node. When it was back, it showed the last 8 of 30 new messages and marked all of them read.

## Cause

The wish to go to the end waited for the next page, and was carried out on whatever the end was by then.

## Fix

The page says what it knew of when the user asked, and the node gives the page around the first unread message that has come since. A group opens at the first that is unread then, by the node's word.

## Cost

None.

## Tests

The last two in `web/tests/unread.test.js`.

## Attempts to break it

A tester cut a page off from its node while 30 messages came, and wrote, opened the group or did nothing. Each time, as many stayed unread as had not been in view.
