# A keyed message waited 180 s although a holder was in reach

**Partly fixed.** I460. Lateness. Found by an outside test of fixes. It came with [the fix of I310](bug-a-retry-was-sealed-again-for-a-later-joiner.md).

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

## What is left

With only later joiners in reach, the first keyed draft and all behind it wait for 180 s. Nobody is listed as unheard, so no tap ends that.
Counts can also pass over a member who has all that is missing: one who joined after the best holder, and who answered late or was a little behind.
By reading, they can take a joiner for a holder, if nothing from before its join has come back and as many messages have been written since. The alternative then is the 180 s, after which the draft is sealed too.

## Tests

`newest_first::a_holder_who_answered_late_is_asked_about_a_keyed_message_once_the_first_has_died` and `a_later_joiners_word_does_not_have_a_retry_sealed_for_it`.
For what is left, `newest_first::known_issue_a_new_keyed_message_is_sealed_with_only_a_later_joiner_in_reach`.
