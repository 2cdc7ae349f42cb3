# What came while a deleted group was hidden was never shown

**Fixed.** I301. Loss. Found by an outside check of a record of requests under faults.

## How it showed

D was removed, and deleted the group. An order for D, written across a split, then reached the hidden copy, which was erased seconds later. D was invited again and never shown the order, though the roll call said `reached`.

## Cause

One count of each run stood for two things: what the user had deleted, and what no follower need wait for. It was taken at the erasure, so it covered all that had come unseen since the deletion.

## Fix

There are two counts. That of the deletion hides messages, and that of the erasure only ends waits. The first is kept in the group until its erasure: taken at once, it would have hidden a `late` message in a group that came back unerased.

## Cost

One more row for each run that went on while the group was hidden. A deletion that is recalled after a lost disk no longer hides what is fetched after it: to show a text again is better than to hide one that was never seen.

## Test

`requests::what_arrives_unseen_between_a_deletion_and_its_erasure_is_shown_after_a_new_invitation`.
