# A fast clock cost a true acknowledgement

**Fixed.** I461. Wrong answer. Found by an outside test of fixes. [The fix of I304](bug-a-thiefs-answer-stayed-in-a-roll-call.md) had caused it.

## How it showed

Someone acknowledged an order, and was removed for cause ten seconds later. If the sender's clock was 30 s fast, or the remover's two minutes slow, the roll call then had them `awaited`.

## Cause

The tap's arrival, by the sender's clock, was compared with the removal's date, by the remover's.

## Fix

The tap's own date must be after the removal's too. So neither a fast clock at the sender nor one at the giver drops it, nor does a late arrival.

## What is left

A remover's slow clock makes both look late. The remover is asked when it signed only where a message is at stake, and to ask for each tap too was not built. It errs towards `awaited`, for someone who is out.
To undo the fix of I304 would let a thief close any order, which is worse.

## Cost

A thief who sets its clock back keeps its tap, as it did in 0.2.0.

## Tests

`latest_answers::a_true_tap_outlasts_a_removal_for_cause_although_one_clock_is_fast`, and the case `orders/true_tap_is_dropped_after_a_removal`. What is left: `latest_answers::known_issue_a_true_tap_outlasts_a_removal_for_cause_by_a_slow_clock`.

## Since then

An acknowledgement that arrives after the loss or the removal is now [shown as doubted](../cuts.md#acknowledgements), whatever its date, and the remover is asked when it signed.
