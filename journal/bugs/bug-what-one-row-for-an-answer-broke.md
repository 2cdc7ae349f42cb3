# What the fixes to answers broke or missed

**Fixed.** E1 to E4. Wrong answer. Found by an outside test of [those fixes](../one-row-for-an-answer.md), on real processes. Release 0.2.0 has only E4.

| | how it showed | cause | fix | case in `orders/` |
|---|---|---|---|---|
| E1 | After a restore, a client repeats an old "unable" with its retry key. That undoes the user's later acknowledgement | The draft counts as a new answer at once, and is said to the sender before it proves to be a repeat | An "unable" counts once this disk has sealed it. Until then the sender is told nothing to the contrary | `retried_unable_undoes_acknowledgement` |
| E2 | With expiry chosen after an order, its acknowledgement missed the first stick | Its message was given the order's life, and so waited for a commit | One that only stands for a tap keeps the group's time. It is still owed until noted | `acknowledgement_misses_first_stick` |
| E3 | An unsent "unable" counts though it was discarded | An answer counts whatever becomes of its message | The same. An unsent one still undoes an acknowledgement, since its user may never come back to it, and a discard gives that again | `unsent_unable_stays` |
| E4 | With expiry, an acknowledgement misses the first stick if its giver has written nothing else since the cut | Its message is made as the stick is, and waited for word of the epoch's age, and then for its turn to commit | Whoever asks for mail to be written commits at once, if a draft waits for that | `lone_acknowledgement_misses_first_stick` |

To undo an "unable" that proves a repeat was not built: the sender's row has no value for "no answer", and by then people may have acted on it.

**Cost.** An "unable" that waits at the gate overtakes its message only to undo an acknowledgement. A stick may cost a commit that an answer would have spared.

**Tests.** `latest_answers::a_retry_of_an_old_unable…`, `latest_answers::an_unsent_unable_leaves_no_acknowledgement_standing…` and `mail::orders::an_acknowledgement_is_on_the_first_stick…`. All failed before.

## What that fix broke

L2, found by an outside test of it: an "unable" that waited for an absent member left "acknowledged" in the roll call of a sender in reach. It now undoes an acknowledgement while it waits,
once the order's sender has given back what it holds of the lost life. `latest_answers::an_unable_that_waits_for_an_absent_member…` and the case `orders/waiting_unable_leaves_acknowledgement` show it.
