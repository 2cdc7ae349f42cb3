# The mark *ahead* stays for good if an earlier message is lost with every disk

**No fix is possible.** Wrong answer. Found by the review of cd740aa.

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
