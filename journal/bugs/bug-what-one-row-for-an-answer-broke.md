# What the fixes to answers broke or missed

**Partly fixed.** E1 to E4. Wrong answer. Found by an outside test of [those fixes](../one-row-for-an-answer.md), on real processes. Release 0.2.0 has only E4.

| | how it showed | cause | fix | case in `orders/` |
|---|---|---|---|---|
| E1 | After a restore, a client repeats an old "unable" with its retry key. That undoes the user's later acknowledgement | The draft counts as a new answer at once, and is said to the sender before it proves to be a repeat | **Open.** Not tried: hold a keyed answer of a node in doubt until its messages are back. The fix stays, since R4 and R6 took no retry | `retried_unable_undoes_acknowledgement` |
| E2 | With expiry chosen after an order, its acknowledgement missed the first stick | Its message was given the order's life, and so waited for a commit | One that only stands for a tap keeps the group's time. It is still owed until noted | `acknowledgement_misses_first_stick` |
| E3 | An unsent "unable" counts though it was discarded | An answer counts whatever becomes of its message | **Open.** A discard would have to give the earlier answer again | `unsent_unable_stays` |
| E4 | With expiry, an acknowledgement misses the first stick if its giver has written nothing else since the cut | Not traced. Its message is made as the stick is, and may wait for a commit | **Open** | `lone_acknowledgement_misses_first_stick` |
