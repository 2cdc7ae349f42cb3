# An invitation was called applied, though its guest had had that seat and left

**Partly fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, someone came and left while a member was off. That member started, and invited them at once. It was told that this was applied, and they stayed out.

## Cause

The join was for the first seat, as far as that disk knew. A join whose seat has been given and has ended counts as applied.

## Fix

The word on an invitation waits until the ledgers in reach have come. If that is within ten seconds, and they show its guest to be out by a removal that has not seen it, it is made anew.

**What is left.** If the inviter is out of reach for longer, the guest stays out, as after any split in which one side invites someone whom the other invites and removes. No ledger says which came first.
To make the invitation anew however long it has waited [was tried](bug-a-waiting-invitation-undid-a-leave.md), and let in a device that had since been lost. So the secret is kept, for a second tap.

## Cost

A removal by another member within those few seconds is undone, as it would be by an invitation a moment later.

## Tests

`early_updates::a_guest_who_came_and_left_while_their_inviter_was_off_gets_a_seat`. `an_early_invitation_does_not_undo_a_removal_that_has_seen_it` guards the other way. What is left: `early_updates::known_issue_so_they_do_if_their_inviter_starts_out_of_reach`.

## Attempts to break it

A tester gave eight series of commands on real processes. In one, a removal that had been asked for first ended the new seat. That is mended: `early_updates::a_removal_and_then_an_invitation_leave_someone_in_whom_another_had_removed`.
