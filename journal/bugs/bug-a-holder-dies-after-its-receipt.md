# A holder can lose its disk between its receipt and the word *saved*

**Open.** K5, L3. Loss. Found by the review of cd740aa.

## How it showed

One holder gave a receipt and was wiped. The second receipt came within 20 s, and the message was called saved on two disks.

## Cause

A receipt tells of the past.

## What was tried

To ask again only moves the gap: a run in which the holder dies just after its last answer, and one in which it lives, are the same to the sender. A wiped holder fetches the message again, like any other.

A holder who has been *removed* since the sealing counts, and that is no fault. It is a reader of that epoch, and hands the message on
(`outbox::a_holder_who_is_removed_after_the_sealing_counts_and_hands_the_message_on`).

## Cost

None.

## Tests

`outbox::known_issue_a_holder_can_lose_its_disk_just_after_its_receipt`.

## Attempts to break it

A second reader broke part of the argument. The two runs are not the same to a sender who has heard the holder start again, and it counted the old receipt all the same: a message was called saved on two disks.
Such a receipt is now dropped, and asked for again (`outbox::a_receipt_does_not_count_once_its_holder_has_been_heard_to_start_again`, which failed before). For a holder who has not been heard since, the argument stands.
A third found nothing wrong with that, by reading only.

## Asking again

That argument shows only that a disk can be lost before the word is spoken. It need not be that the three copies never existed at once: if one holder speaks both before and after the other, they did.
So [that was built](../ask-a-holder-again.patch): if the second receipt came over five round trips and 250 ms after the first, the first holder was asked again.

It was taken back. In the story above the two come within that time, so it still failed. And an outside test found that two holders who are in reach in turn no longer made a message saved (L3), though both had acknowledged it,
which is what the word promises. A holder that has gone out of reach and one that has lost its disk are equally silent. `outbox::two_holders_who_are_in_reach_in_turn_make_a_message_saved` now demands the first.
