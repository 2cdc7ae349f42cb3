# A conversation stopped following its end

**Fixed.** Wrong answer. Found by a browser test that failed by chance.

## How it showed

After a jump to the end, later messages arrived out of view, and stayed unread. `a jump past 141 messages…` failed 18 of 60 runs on a busy machine.

## Cause

A browser tells of a scroll at its next frame, and of new sizes only after that. The room under the last message grows 0.6 s after the button "for you" appears.
If that fell between the page's own scroll and its event, the page found itself short of the end, and took that for the user's doing.

The wrong guess, in an earlier mend, was that the list's new size went unobserved. That was true, but it was only half of the cause, and one passing run hid the rest.

## Fix

Only a move upwards leaves the end. The same test then passed 40 runs of 40.

## Tests

`a conversation that grows just as it is scrolled to its end still follows` in `web/tests/orders.test.js` makes that order of events at will, and fails without the fix.
The older test now also asks the node whether the long message is read. The title could still show the count from before it came.
