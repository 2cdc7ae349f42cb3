# A joiner's removal leaves a returner with its own map

**Fixed.** I500. Wrong answer. Found by an outside check of a record of requests under faults.

## How it shows

Ana is cut off, withdraws an order and sets a marker. Ben joins, and removes her. All readers mark both messages. Once she is back, her order is withdrawn and her marker stands for her alone.

## Likely cause

`was_missed_by_remover` undoes a sender's own message only if the remover was among its readers. Readers who had the removal first mark it whoever removed.

## Attempts

None. It could be undone, or called unconfirmed, when a reader who has kept its disk has it marked. That must not bring back [I77](bug-a-returner-undid-its-own-history.md).

## Test

The case `seats/joiners_removal_leaves_a_returner_its_own_map`.

## Since then

What was left is fixed by [cuts](../cuts.md). A sender who is back judges its own messages by the same cut as its readers, whoever removed it. `cuts::a_sender_who_is_back_is_told_that_what_it_wrote_too_late_is_marked`.
