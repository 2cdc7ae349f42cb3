# A handed-over order that was cancelled was shown as standing

**Fixed.** N5. Wrong answer. Found by an outside test of the core with admins, organisations and mail.

## How it showed

A joiner removed, in a split, the member whose node was sending it word of the cancellation. In another run the word expired before the handover.

## Cause

The joiner does not heed a mark from after a removal, and the others took it as sent. A mark had the group's present time to keep.

## Fix

A mark is owed again once its last sender has been removed, by those who hold the correction. It is kept for as long as any handover.

## Cost

One more message without text for each such removal.

## Tests

`handovers::word_of_a_cancellation_is_sent_again_if_the_joiner_has_removed_its_sender_in_a_split`, `handovers::word_of_a_cancellation_is_kept_for_as_long_as_the_handover`, and the case `seats/quote_of_a_cancelled_order_stands`.
