# A keyed message waited 180 s although a holder was in reach

**Fixed.** I460. Lateness. Found by an outside test of fixes. It came with [the fix of I310](bug-a-retry-was-sealed-again-for-a-later-joiner.md).

## How it showed

A wiped node came back behind a backlog at 32 kbit/s. One member answered at once, and another 15 s later. The first died.
The next urgent message with a retry key waited 180 s, though the second held everything. So it did when only a later joiner was in reach.

## Cause

The holders whom `sync/retries.rs` could ask were listed once, when the node went on.

## Fix

Every member's hello now counts. The measure is the holder who shared most when the node went on. A member is asked on one of two grounds:

- It had answered by then, and all that the best holder shared beyond it is here already.
- It shares as many by now, and reads as many of the messages that are here. New messages raise a joiner's count too, so this is used only when nobody of the first kind is answering.

To ask any member in reach was not built: that a later joiner has none proves nothing, and the retry would be sealed for them.

## Cost

A later joiner who holds some of the node's messages used to be asked when the others were down. That could leak, and now the draft waits.

## The second fix

With only later joiners in reach, a keyed draft still waited for 180 s. Nobody is asked now: [a first try goes at once](../lost-disks.md#retries).

## The third fix

That made a new key which is not called a first try wait for the whole history, where 0.3.0 took a round trip. Holders are [asked again](../lost-disks.md#asking-again), now about 64 drafts at once, and one who answers for all proves it.

## Tests

`newest_first::a_first_try_is_sealed_with_only_a_later_joiner_in_reach`, which was the known issue, and `a_later_joiners_word_does_not_have_a_retry_sealed_for_it`.
In `newest_first`: `a_new_key_that_is_not_called_a_first_try_holds_up_no_order`, which was the known issue, `twenty_keys_and_a_retry_among_them_take_one_question` and `a_joiner_who_has_a_whole_run_does_not_speak_for_an_earlier_one`.
