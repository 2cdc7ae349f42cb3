# A thief's answer stayed in a roll call

**Fixed.** I304. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

Someone was removed for cause across a split, and then answered an order whose sender had not heard. After the heal those messages were `marked`, and the roll call still had the order acknowledged. So it had after a plain tap.

## Cause

Marking a message undid its pins, markers and corrections, and not its answer. Only an organisation's revocation was held against answers.

## Fix

Each dated removal for cause is held against that person's answers once, by the rule that a revocation uses, `Heard::follows`. A late answer gives way to their latest message that counts, or to their earlier tap if a marked message had gainsaid that. The order's sender asks for all again if they are let back in, so a removal that falls loses no tap.

The date was not simply added to those that a roll call is read with. That would drop a sound message that reached the sender late, and leave a thief's "unable".

## What is left

That rule went by the sender's clock alone, which [cost true taps](bug-a-fast-clock-cost-a-true-acknowledgement.md). A tap must now be dated after the removal too, so one that a thief has backdated stays. So does one that arrives in the date's own second.

## Cost

One walk over a group's answers for each such removal, and one over its log if any is late.

## Tests

`latest_answers::an_answer_from_after_its_givers_removal_for_cause_is_undone`, and the three after it.

What is left: `latest_answers::known_issue_a_tap_that_a_thief_has_backdated_is_undone`.

## Since then

An acknowledgement that arrives after the loss or the removal is now [shown as doubted](../cuts.md#acknowledgements), whatever its date, and the remover is asked when it signed.
