# A leaver's last brief held for some members only

**Fixed.** Wrong answer. i571. found by a stress test.

Out of reach, a lead pins the first brief and leaves. Her invitee shows it as unconfirmed, and the others show none.

## Cause

No member had the pin before the leave, so it is marked. A marked pin was shown if it came from the reader's own inviter, and that even if the inviter had been removed.

## Fix

Where a group has no brief, all show the marked pin of someone who has left, and the marked copy of someone who was removed without cause. To show none was the other way to agree, and loses the only brief.

The pin still replaces no brief that counts, and a cancellation still ends no order. That needs a member's word in the ledger on how far a leaver's messages count.

## Test

`briefs::a_leavers_last_brief_is_shown_to_all_whoever_invited_them`, `briefs::a_pin_from_after_a_removal_is_shown_to_nobody_whoever_invited_them`, and `briefs::known_issue_a_leavers_last_brief_replaces_the_one_before`.

## Since then

What was left is fixed by [cuts](../cuts.md). A reader who has been shown the last message that a leave names extends the cut for all. `briefs::a_leavers_last_brief_replaces_the_one_before`.
