# A replacement ended a direct conversation

**Fixed.** Other. Found by a tester of the operator's tools.

## How it showed

After a replacement was confirmed in one, `direct` on either side made a second, empty one.

## Cause

The lost key counted as a third person.

## Fix

The node and the app leave out keys that have been replaced.

## Cost

None.

## Tests

`organisation::a_direct_conversation_stays_one_when_a_device_in_it_is_replaced`. The app's part has none.

## Attempts to break it

On real processes a tester replaced one side twice, with a kill, a wipe, or the first replacement never confirmed. Both sides kept the one conversation, in 5 runs of 5.
But the fix also left out replaced keys that are members. So a stranger with an organisation of its own had its group of three pass for the direct conversation of two others, and read it, in 3 runs of 3.
[That is mended](bug-a-stranger-sat-in-a-direct-conversation.md).
