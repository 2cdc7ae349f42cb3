# A pause made a saved message expire at once

**Fixed.** Loss.

## How it showed

A node woke from a long pause and wrote. Its message was saved, and 80 s into its 800 all three readers had erased it. After a longer pause all three threw it away.

## Cause

The node found an old commit in its socket, and took that epoch for new because it was pushed.

## Fix

An epoch is not new if the head before it was entered a span ago or more, by either clock.

## Cost

One commit after such a pause.

## Tests

`expiry::a_saved_message_from_a_node_that_was_paused_is_kept_for_its_time` and `expiry::a_message_from_a_node_that_was_paused_for_longer_is_shown` showed it, and pass now.

## Attempts to break it

None yet.
