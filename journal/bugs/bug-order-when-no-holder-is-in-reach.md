# After a lost disk, a sender's old messages can be shown after its new ones if no holder was in reach

**Partly fixed.** K56. Wrong answer. Found by the review of cd740aa.

## How it showed

A restored sender passed over the one member who held its last message, and wrote. When that member came back, a reader was shown the old message after the new.

## Cause

The sender has no trace of the old message, and the reader none of its order.

## What was tried

A node that knows of its lost disk now waits for every member, so this takes the user's word, or an image that nothing gives away.
It can't wait for ever: a run in which the silent member is dead looks the same. Wall clocks can't decide it, since a restored device's is often wrong.

## Cost

None.

## Tests

`order::known_issue_a_restored_sender_who_passes_over_every_holder_is_shown_out_of_order`.

## Attempts to break it

A second reader noted that a reader can sometimes tell afterwards, if the new message names an earlier end of the old one's run. It could then call the old one *late*. But the new one has been shown by then, so the order is as wrong. It was not built.

## Narrowed since

A sender who has gone on without holders says so in its envelopes. A reader that has shown such a message gives an older one as *late*: one that no chain leads to from there, of a lower epoch, or no later in one as high. So the inbox is in order, and lacks it.
One of a higher epoch, or of the same after the clock was set back, is still shown, since a later image would write just the same.

`order::what_a_restored_sender_has_gone_on_without_is_late_and_what_follows_is_not`.

A run that such a message names had ended. So the rest of it is now late whatever its date and epoch, as after a backup from the same run: `order::the_rest_of_a_run_that_a_restored_sender_has_ended_is_late_whatever_its_clock_and_epoch`. If the old device is in fact still running, all that it writes is late until it restarts.
