# A wiped or restored reader is shown its messages again

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

A reader was shown a message, was wiped, fetched it again, and was shown it a second time.

## Cause

Its disk was the only record of what it had shown.

## What was tried

Its receipts are no such record: few readers give one, and it may die between showing and sending. And its client has lost the text too, so to leave it out would break the first promise. A message has the same ID each time.

## Cost

None.

## Tests

`order::known_issue_a_wiped_reader_is_shown_its_messages_again`.

## Attempts to break it

A second reader weighed, on paper, having members keep a sealed note of what a reader was shown. If it is sent after the showing, a wipe can fall between them. If before, a wipe there hides a message that was never shown, and nothing could be shown in a split.
The argument stands.

## How it ended

The user's own state now [outlasts a disk](../own-state.md). Messages still come back, as they must, but not as unread. Its tests are now in `keepsakes.rs`.
