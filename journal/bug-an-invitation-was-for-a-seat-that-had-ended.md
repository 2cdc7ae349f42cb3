# An invitation was called applied, though its guest had had that seat and left

**Open.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, someone came and left while a member was off. That member started, and invited them at once. It was told that this was applied, and they stayed out.

## Cause

The join was for the first seat, as far as that disk knew. A join whose seat has been given and has ended counts as applied.

## Fix

One was tried, and undone. If the ledgers in reach came within ten seconds, and showed the guest to be out by a removal that had not seen the invitation, that was made anew. It mended the first case, on real processes too.
But no ledger says which of the two came first. In a simulated run it undid a settled removal that had been asked for 67 ms after the invitation, and that is worse than a second tap.

Left to try: ask a member for how long it has held that removal, by its own running time.

## Cost

None.

## Tests

`early_updates::known_issue_a_guest_who_came_and_left_while_their_inviter_was_off_gets_a_seat`. `an_early_invitation_does_not_undo_a_later_removal_that_has_not_seen_it` keeps that attempt from coming back.

## Attempts to break it

With the attempt, a tester gave eight series of commands on real processes. In one, a removal that had been asked for first ended the new seat. An invitation that waits after a restore had that flaw too, and is mended:
`early_updates::a_removal_and_then_an_invitation_leave_someone_in_whom_a_lost_life_had_removed`.
