# A handover lacks what came after its hours were picked

**Fixed.** A2. Loss. Found by an outside test of the app.

What is sent between picking the hours and tapping Add is in neither the joiner's conversation nor the handover. Of a message that is corrected then, both versions are left out.

**Cause.** The dialog sent the list that it had got when the hours were picked.

**Fix.** A handover without `messages` is listed by the node as it sends it, after the join's commit, and again if a message comes while it is sealed. What reaches the sharer later, as from across a split, is the handover's `remainder`: the sharer's note counts it, and offers to share it.

**Cost.** A tap for the remainder, which sends all the hours again. The joiner is not told of it.

**Test.** In `web/tests/shared-hours.test.js`.
