# An image wrote before its own older message, since the holder was found down just after it was heard

**Fixed.** Wrong answer. Found by a tester of recent fixes.

## How it showed

An image was put back, and the one holder of a later message was behind a clean link of 4 kbit/s. The node wrote within 6 s, and readers were shown the new message before the old: 7 runs of 7.

## Cause

The start filled the link, so the failure detector gave the holder up before its answer came. Four seconds of silence were then enough, even from a member who had been heard in this start.

## Fix

In a group of up to 36 others, a member who has been heard and has yet to answer is down only after 20 s of silence. So, in any group, is one who has said that it holds messages that the node lacks.

With a short message the holder was given up after 2.2 s, just before its handshake ended. So in such a group a start lasts 4 s at least while any member has yet to answer.

At 2 kbit/s it still happens. A holder of whom nothing has come in 4 s looks just like a member who is switched off, which is left to [an image that nothing gives away](bug-image-that-nothing-gives-away.md) in time.

## Cost

After a start beside a member who is off, messages wait 4 s in place of about 2. If a member goes away just as a node starts, that node's messages wait up to 20 s in place of 4.

## Tests

`images::an_image_waits_for_a_holder_who_was_heard_and_is_then_found_down` and `an_image_waits_for_a_holder_who_is_first_heard_after_three_seconds`.

## Attempts to break it

A tester had holders on thin and slow links, and paused, on real processes. It held in 9 runs of 9.
