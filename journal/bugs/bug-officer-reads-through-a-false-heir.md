# An officer's key alone read a group, even after it was revoked

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

It gave a false summary with a made-up heir to a former member, who handed over its history. A wiped member handed over the key that the group was using.

## Cause

Nothing checked that whoever confirmed a replacement in a summary ever had a seat, and the door believed any heir of the present ledger.

## Fix

The door follows a replacement only if the epoch lists its confirmer, who could read it anyway, or if this node knows the confirmer at first hand. For that it was never wiped, has never gone over from its giver's ledger, has held the epoch's ledger, and had the confirmer in its ledger each time that it lost a seat.

## Cost

If every holder of an epoch had been wiped, and the epoch did not list the confirmer, the heir lacked it. That [has been mended](bug-wiped-holders-gave-an-heir-no-history.md). The disk format is 7.

## Tests

`summaries::an_officer_who_never_had_a_seat_reads_nothing_from_a_former_member_whether_revoked_or_not` and `summaries::a_revoked_officers_thief_reads_nothing_through_a_wiped_member` are the first cases, and no key is given.
The second is now also stopped by [leaving the false ledger](bug-false-summary-captures-a-wiped-node.md), so no test fails if the door forgets only that a node was wiped.
`lost::a_revoked_officers_made_up_heir_gets_no_history_even_from_a_former_member_who_has_not_heard`, `summaries::a_revoked_officers_thief_reads_nothing_through_a_member_who_once_believed_a_false_summary`.

## Attempts to break it

A second reader broke the first fix, which went by the people known at the first loss of a seat: a newcomer's first ledger can be the false one. That is the last test.
Another broke the mending. A later joiner with a revoked officer's key [led a newcomer to a false ledger](bug-false-summary-captures-a-wiped-node.md), and got the key of an epoch from before its own join. A node that has gone over now knows nobody at first hand:
`summaries::a_revoked_officers_thief_reads_nothing_through_a_newcomer_whom_a_later_one_has_led_to_a_false_summary`, which failed before. A third found nothing against that mending, by reading only.
