# By mail, camps can differ on what someone wrote before their removal

**Fixed.** I130. Wrong answer. Found by trying [the rule for last words](../present.md#what-was-written-just-before-going) against mail.

## How it showed

Someone who has restarted writes in one camp, and is then removed in the other. The message counts in the first, and stays marked in the second.

## Cause

The word of a member who knows of the removal is asked for over a link, and mail has none.

## Fix

Each inventory comes with the messages that its writer has marked, and their senders' dated removals. A member who has held those removals against its own messages answers, beside its next inventory, with hashes of those that count there.
The answer names the removals, so an old letter clears nothing for a reader who has since heard of another. See `group/mail/appeals.rs`.

## Cost

Two more kinds of enclosure, and one more round trip. A letter asks about eight pages of marks at most. Questions are kept only in memory, so one who restarts between loading and writing answers a trip later. At a box the answer waits until its writer has other mail to leave.

## Tests

`sticks::what_a_restarted_member_wrote_before_its_removal_counts_in_a_camp_that_has_only_mail`, and the one after it.
