# A relief gets no brief from a member who has left

**Fixed.** A10. Loss. Found by an outside test of the app.

A group's only member pins a brief, adds a relief who is off, and leaves. The relief has nothing pinned, and the handover is marked as perhaps sent after the leave.

## Cause

The leave came before the node's turn to send the copy. And no member was left to say that the leaver's messages had come in time.

## Fix

A node passes on what is owed before it signs its leave. A leaver's own word counts for the one reader whom it invited, if that is the only member. Several reliefs are shown the brief as unconfirmed, since a founder who has left would else be heard unmarked for good.

## Test

`present::the_only_member_leaves_the_brief_to_a_relief_who_is_off`, and A10 in `web/tests/present.test.js`.
