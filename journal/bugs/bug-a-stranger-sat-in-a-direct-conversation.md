# A stranger's group passed for a direct conversation with a colleague

**Fixed.** Security. Found by a tester of recent fixes.

## How it showed

A stranger with two cards made an organisation and a group, and had the two "replace" keys of its own, one of which kept its seat. Asked for a direct conversation with the one, the other's node accepted that group, and the stranger read it.

## Cause

[A fix](bug-a-replacement-ended-a-direct-conversation.md) had left replaced keys out of the count. It came with that fix.

## Fix

A key that has a seat always counts, and so does a replaced one unless the group is of the node's own organisation.

## Cost

For someone outside it, a replacement ends a direct conversation as it did before, and the next is a new one.

## Tests

The end of `organisation::a_direct_conversation_stays_one_when_a_device_in_it_is_replaced`. The app's part has none.

## Attempts to break it

A tester ran the first case again, with and without an organisation of the victims' own. Both times `direct` made a new group, and the stranger read nothing.
Two colleagues' devices were then replaced, in each of two runs. All four conversations stayed the direct ones, and the page named them by the colleague.
