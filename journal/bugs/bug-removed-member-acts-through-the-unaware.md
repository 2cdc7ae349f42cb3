# A removed member can remove others through one who has not heard

**No fix is possible.** Security. Found by the review of cd740aa.

## How it showed

It gives a removal to a member who was cut off. When that one is back, everyone takes it.

## Cause

To that member it is a split in which the thief struck first, which any member may do.

## What was tried

The member could wait to hear a third before it takes anything. Two who are alone on one side could then do nothing, and the thief's second key is a third. The others could drop what a removed member did beside its removal. Then two who remove each other are both undone, and a thief stays by removing its remover in an old past.

## Cost

None.

## Tests

`limits::known_issue_a_removed_member_removes_nobody_through_a_member_who_has_not_heard`.

## Attempts to break it

A second reader went through the argument, as above, and could not break it.
