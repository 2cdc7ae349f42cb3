# A holder can lose its disk between its receipt and the word *saved*

**Partly fixed.** K5. Loss. Found by the review of cd740aa.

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
So when the second receipt comes over five round trips and 250 ms after the first, or only after a query, the first holder is asked again. The gap was 20 s.

**Cost.** One more query and receipt for such a message, which is saved a round trip later, and not at all while its first holder is out of reach and nobody else has it.
To ask for every message would close the gap, at a round trip and two frames each.

`outbox::a_holder_whose_receipt_came_long_before_the_second…` failed before. In the story of the expected failure the two come within the 250 ms, so it still fails.
