# The count of messages to come fell to nothing while all were still to come

**Fixed.** Wrong answer. Found by a developer.

## How it showed

A node that had 2,000 messages to fetch said so for two seconds, and then said 0, with none of them here.

## Cause

A pull that has yet to gain anything is replaced when its peer speaks again, and the new one began with no count.

## Fix

The new pull keeps the old count until its own list of shelves has come.

## Cost

None.

## Tests

`catch_up::a_backlog_is_counted_down_truthfully` met it when a change of format gave it another run, and passes on that run with the fix. `catch_up::the_count_of_a_backlog_outlasts_new_hellos_from_its_holders` aims at it, and fails without the fix.

## Attempts to break it

A second reader wrote that test, with holders that restart every two seconds behind a thin link. It held.
