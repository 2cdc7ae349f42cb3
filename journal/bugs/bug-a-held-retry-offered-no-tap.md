# A retry that waited for a dead member offered no tap

**Fixed.** Hang. Found by an outside test of fixes. It came with [the wait for the history](../lost-disks.md#retries), and was never released.

## How it showed

A wiped node went on behind its backlog, and was cut off. A message with a retry key then waited, with all that came after it. `group show` said only "The network may be busy", and the app has the same words and no button for that state.

## Cause

Clients offer to pass people over only in a group that `is_in_doubt`. The doubt had ended before this wait began.

## Fix

A group is also shown as in doubt while such a draft waits. The warning now speaks of a forgotten message too.

## Test

`newest_first::a_retry_of_a_message_from_the_middle_of_a_lost_history_is_shown_once`, cut off.
