# The mark *ahead* stays for good if an earlier message is lost with every disk

**Partly fixed.** K58. Wrong answer. Found by the review of cd740aa.

## How it showed

All three holders of a message were destroyed. What its sender wrote next was offered to a reader under the mark, and never entered its inbox.

## Cause

A message that is lost and one that is behind a split look alike.

## What was tried

To withhold the later ones breaks the first promise if it is lost. To show them unmarked breaks the fifth if it comes. A gap can be closed only where the promise itself has an end, [as with expiry](bug-turning-expiry-off-left-a-sender-ahead.md).

## Cost

None.

## Tests

`ahead::known_issue_the_mark_stays_on_a_message_whose_predecessor_is_lost_for_good`.

## Attempts to break it

A second reader weighed two ways out, on paper. If every reader of the missing message answered that it lacks it, it would not be behind a split. But those who lost it may be dead, as in the test, and a backup can bring it back afterwards.
Its sender could seal it again, but has then lost it too. The argument stands, and the mark says nothing untrue: an earlier message is missing.

## Narrowed since

No reader can know, but a living sender knows that it could not get the message back. Its next one names it as expiring: in ten minutes if all who may hold it have answered, and else in a day. A copy that comes after that is late.
What is left takes a sender who never writes again, so the number of marked messages no longer grows.

`ahead::a_sender_who_lacks_its_own_message_has_readers_wait_for_it_no_longer`.
