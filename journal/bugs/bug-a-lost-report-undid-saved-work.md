# A report of a loss undid the owner's saved work

**Partly fixed.** I76. Wrong answer. Found by an outside test of fixes.

## How it showed

A cut-off member reported a phone lost. All that its owner had saved since the split was undone: a hazard left the map, and an old brief and a cancelled order came back. It was a regression of [the rule for last words](../present.md#what-was-written-just-before-going).

## Cause

A member's removal for cause was dated at that member's own join.

## Fix

That is taken out. A removal is dated at its signing, unless an officer states the time of the loss.
The cost: what a thief writes to a member before a member's report counts for all, as it does without a split. No node can tell it from the owner's.

## A wrong clock

A remover's slow clock dates it too early by that much, and a member's fast one does the same.

| option | |
|---|---|
| A margin | Lets a thief through for as long, which `marks::a_thief_who_has_started_as_often_is_marked_all_the_same` forbids |
| No dates | [Members differ for good](bug-after-a-split-members-can-differ-on-the-brief-and-on-an-order.md) even with right clocks |
| The remover dates it by its members' clocks | Those are compared only while someone looks, and to do it always adds frames to every group |
| The member asks for the remover's clock | One that was set back after the signing would spare a thief's work |
| **The member asks how long ago it signed** | Chosen: `messages/datings.rs`. Running time needs no wall clock |

The answer can only make the date later, and counts only if the member's own clock has been steady since the signing.
It is asked for only when a brief, a marker or another extension would be undone, so nothing else sends anything new.

The cost: two new frames, and a thief's work is undone a round trip later, or 4 s later if the remover does not answer.

In a group of over 37 nobody asked, to spare the remover. Now all who would undo something do, 37 a second by rank, so a thief's work counts for up to 13 s longer among 500.
To let only a few ask would not do: nobody knows which few had the message. `present::a_removers_slow_clock_undoes_no_saved_work_in_a_large_group` failed before. What those questions cost on a thin link has not been measured.

**What is left is [a limit](../limits.md).** The date stands if the remover has restarted since, or does not answer, or if all who had the message have restarted or slept since. Time that was spent off is known only by the clock that is in doubt. Plain texts alone are marked by the date as before.

## Tests

The cases `losses/lost_report_undoes_saved_work` and `seats/slow_removers_clock_undoes_saved_work`, and `present::a_removers_slow_clock_undoes_no_saved_work_and_spares_no_thiefs` with the two after it.
What is left: `present::known_issue_the_slow_clock_of_a_remover_who_has_restarted_since_undoes_no_saved_work`.
