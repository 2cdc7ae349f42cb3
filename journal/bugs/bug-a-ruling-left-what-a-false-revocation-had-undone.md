# A ruling left undone what a false revocation had undone, and an old expiry erased saved messages

**Partly fixed.** Loss. Found by a tester of the operator's tools.

## How it showed

An officer's thief revoked Ben, and members undid Ben's last hour. After the ruling Ben was offered back, but his guest was not. He had ended an expiry of 60 s, which now stayed on and erased a message that was written after the ruling.

## Cause

Members undo by ordinary removals and settings, which each diary has as an honest member's. Only the record of the revocation was blamed on the thief.

## Fix

mistakes.rs follows the diary as one who believed the revocation, and blames on the officer each update that such a one would have made then. The guests are wronged, and the name and the time to keep are put back.
So it is where a true loss was falsely dated earlier, but for what the real thief did. On the tester's scripts the guest is back, and the message stays.

Those updates don't say why they were made, and a member who was away or cut off takes an earlier, deliberate one together with the notice. So a name, or a shorter time, is put back only by the member who changed it, once that one has a seat and has heard the ruling, and the victim is back.

Still open:

- Such a member can be offered a guest whom the revocation's recorder had removed on purpose before, and can lengthen a time that this one had shortened on purpose. This came with the fix, and is the lesser harm. A cure needs a new field in three kinds of update.
- A victim's choice of admins is not put back. The diary does not have it, and only the longest-standing member may choose anew.

## Cost

One more update for each setting. Messages that were written between the false revocation and the ruling still expire.

## Tests

`rulings::a_ruling_gives_back_a_victims_guests_name_and_time_to_keep`, `rulings::if_it_did_so_before_the_guest_is_offered_and_the_lost_devices_puppet_is_not` and `rulings::a_guest_who_was_removed_before_the_false_revocation_or_declined_after_it_is_not_offered` failed before.
Expected to fail: `rulings::known_issue_nor_is_that_guest_offered_to_a_member_who_was_away` and `rulings::known_issue_a_ruling_gives_back_a_victims_choice_of_admins`.

## Attempts to break it

On real processes a tester left a rightful revocation out of one ruling, and upheld it in the next. The real thief's name and expiry of 60 s had been put back meanwhile, and stayed. The fix had caused that, and they now wait for the victim's return: `rulings::a_ruling_that_is_corrected_leaves_no_name_or_expiry_of_a_real_thiefs`. A longer time of that thief's would still stay.

## Since losses are dated in the ledger

Each undoing says why it was made, so nothing is guessed. Both tests that were expected to fail are plain. [The design](../dated-losses.md).
