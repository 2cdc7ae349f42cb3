# After a long split a group stays two until its users answer

**Open.** K73. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

That was 28% of simulated splits of one hour and 5% of four, and messages wait for each user's own answer.

## Likely cause

Once all who knew both sides are out, the other side looks like a thief's private ledger.

## A short form

The exhaustive model, with removals without cause, found that three updates can do. Someone who has been removed, and does not know it, removes another member, and a newcomer takes that from them. The members can't tell it from a thief's act (K37), so they are asked about that member, and then about the other side.
In the simulator either answer makes one group within ten seconds, and the removed person reads nothing (`crossed`). To take it unasked would bring back K37, and to refuse it unasked would drop an honest removal.

## Test

`camps::known_issue_a_long_split_heals_unasked_when_everyone_who_knew_both_sides_is_out`, `crossed::known_issue_crossed_removals_end_in_one_group_unasked`, and the model's `known_issue_crossed_removals_without_cause_heal_unasked`.

## Since questions are shared

We count no signatures, so a user must still answer. One answer serves a side, and messages mostly do not wait for it. [The design](../shared-questions.md) has the figures.
