# An invitation was called applied, though its guest had had that seat and left

**Fixed** [later than this was written](bug-wrong-answers-about-members.md). Wrong answer. Found by a tester of the core.

## How it showed

On real processes, someone came and left while a member was off. That member started, and invited them at once. It was told that this was applied, and they stayed out.

## Cause

The join was for the first seat, as far as that disk knew. A join whose seat has been given and has ended counts as applied.

## Fix

If only the inviter's own lost life had ended that seat, that was before the request. The invitation is then made anew, unless its user has removed the guest since.

Otherwise the guest stays out, and people are told so. The app and `tidewater group updates` no longer call an invitation applied or already done while its guest is not a member: they say that the guest has left or been removed.
In the app a join that was signed has no notice of its own. There it is the guest's going that the conversation shows, and the technical view has that word.

**What is left.** The API's word is still `applied` or `already_done`. A true one would be a fourth reason for a refusal, which [the scenarios' rules](../../scenarios/FORMAT.md) count as a broken promise. So the guest would have to be seated.

That was tried, and undone. If the ledgers in reach came within ten seconds, and showed the guest to be out by a removal that had not seen the invitation, that was made anew. It mended the first case, on real processes too.
But no ledger says which of the two came first. In a simulated run it undid a settled removal that had been asked for 67 ms after the invitation, and that is worse than a second tap.

No rule can be right in every run. The inviter gets the same datagrams whether the removal was a moment before the request or a moment after it, and must seat the guest in one and not in the other.
A member could say for how long it has held the removal, by its own running time. That was not built. It takes a new wire format, says nothing once the holders have restarted, and where it works lets in someone whose removal the user has never seen, who may be a thief.
The age of an epoch, which is on the wire, is no use: it is the most that the age can be, and this needs the least.

## Cost

A second invitation.

## Tests

`early_updates::a_guest_gets_a_seat_whom_only_the_inviters_lost_life_had_removed` and `technician::an_invitation_is_not_called_done_if_its_guest_had_gone_while_the_inviter_was_off` failed before. The app's is in `split.test.js`.
What is left: `early_updates::known_issue_a_guest_who_came_and_left_while_their_inviter_was_off_gets_a_seat`. `an_early_invitation_does_not_undo_a_later_removal_that_has_not_seen_it` keeps that attempt from coming back.

## Attempts to break it

With the attempt, a tester gave eight series of commands on real processes. In one, a removal that had been asked for first ended the new seat. An invitation that waits after a restore had that flaw too, and is mended:
`early_updates::a_removal_and_then_an_invitation_leave_someone_in_whom_a_lost_life_had_removed`. A tester tried the present fix in ten runs. The guest was seated where only the lost life had removed them, once or twice, and stayed out after a leave, another's removal, the inviter's later removal of them, or the inviter's own removal.
A restart before the heal left them out too. A member's removal of someone who was out already did not stop the new invitation.
