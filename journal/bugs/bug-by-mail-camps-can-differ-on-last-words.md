# By mail, camps can differ on what someone wrote before their removal

**Open.** I130. Wrong answer. Found by trying [the rule for last words](../present.md#what-was-written-just-before-going) against mail.

## How it showed

Someone who has restarted writes in one camp, and is then removed in the other. The message counts in the first, and stays marked in the second.

## Cause

The word of a member who knows of the removal is asked for over a link, and mail has none.

## Fix

None was tried. A letter would have to say which removals its writer has held against its messages, and carry a message again whose reader has it marked.

## Cost

None.

## Tests

`sticks::known_issue_what_a_restarted_member_wrote_before_its_removal_counts_in_a_camp_that_has_only_mail`.
