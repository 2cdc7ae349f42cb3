# An image wrote before its own older message, since the holder was found down just after it was heard

**Partly fixed.** Wrong answer. Found by a tester of recent fixes.

## How it showed

An image was put back, and the one holder of a later message was behind a clean link of 4 kbit/s. The node wrote within 6 s, and readers were shown the new message before the old: 7 runs of 7.

## Cause

The start filled the link, so the failure detector gave the holder up before its answer came. Four seconds of silence were then enough, even from a member who had been heard in this start.

## Fix

In a group of up to 36 others, a member who has been heard and has yet to answer is down only after 20 s of silence. So, in any group, is one who has said that it holds messages that the node lacks.

A holder of whom nothing at all has come when the failure detector gives up, after about 2 s, looks just like a member who is switched off. That still happens at 4 kbit/s, and is left to [an image that nothing gives away](bug-image-that-nothing-gives-away.md) in time.

## Cost

If a member goes away just as a node starts, that node's messages wait up to 20 s in place of 4.

## Tests

`images::an_image_waits_for_a_holder_who_was_heard_and_is_then_found_down`

## Attempts to break it

None yet.
