# An honest member behind a thin link was taken for a liar, and messages were shown out of order

**Fixed.** Wrong answer. Found by a reviewer who was trying to break another fix.

## How it showed

An image was put back, and one member held a later message of 16,000 bytes. At 8 kbit/s, or at 16 with a quarter lost, the node wrote after 22 to 24 s, and readers were shown the new message before the old.

## Cause

[The fix for a liar's hold on a restart](bug-a-liar-holds-up-a-restart.md) gave a member 20 s to show one message, whole. It was asked once, for one message.

## Fix

A signature now covers the hash of the ciphertext, so the proof is a *stub* that is short however long the text is. It is asked for five times, for each claimed message in turn.
A member who answered late, or any while air is short, has three minutes.

## Cost

Messages are signed differently, on the wire and on the disk. A liar who answers late holds up a start for three minutes, with no tap.

## Tests

`images::an_image_writes_nothing_before_a_long_message_of_its_own_that_is_behind_a_thin_link` has the links on which it showed.
In 210 runs from 2 to 64 kbit/s, with up to half lost, the node wrote too soon in 11: nine at 2 kbit/s, and two at a loss of a half. It does so in as many if no holder is ever given up for want of a proof.
That is left to [an image that nothing gives away](bug-image-that-nothing-gives-away.md) in time.

## Attempts to break it

A tester put an image back on real processes, with the holder at 6 to 1,000 kbit/s, up to 40% lost, and once restarted: 12 runs of 12 were in order. On a clean link of 4 kbit/s, 7 of 7 were not, even with a short message, since the holder [was found down](bug-a-holder-who-was-heard-was-found-down.md) before any proof came. Nor was one of two at 8 kbit/s in which the image itself was restarted after 6 s.
