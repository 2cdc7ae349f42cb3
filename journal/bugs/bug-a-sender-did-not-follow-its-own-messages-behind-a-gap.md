# A wiped sender's new messages did not follow the old ones that it had got back behind a gap

**Fixed.** Wrong answer. Found by a developer.

## How it showed

In a group with expiry a sender was wiped, and fetched all that was left of its messages. A reader was then shown its next one before the last of those.
So it was without expiry, if the holders of just one earlier message were passed over.

## Cause

A message that came back joined its sender's chain only once all before it had. With expiry the oldest always lacks its predecessor, so none did.

## Fix

The last of each run joins the chain before a new draft is sealed, gap or no gap. A leftover follows only what its own disk accepted before it, since the rest may be waiting for it.
Messages behind a gap are offered by the sender's steady wall clock first, since a restore sets back the logical one.

## Cost

If a message is lost for good, the mark *ahead* now stays on its sender's later ones also after that sender loses a disk. That used to clear it by accident, and [one test](../changed-tests.md#a-senders-own-messages-behind-a-gap) relied on it.

## Tests

`expired_gaps::a_wiped_sender_follows_its_old_messages_although_the_one_before_them_has_expired` showed it, and passes now.
`order::a_restored_sender_follows_a_message_that_it_has_back_although_it_lacks_the_one_before` is the case without expiry.

## Attempts to break it

A second reader wiped and restarted such a sender four times in a row, and looked for cycles with 120 seeds of leftovers and restores. It held.
