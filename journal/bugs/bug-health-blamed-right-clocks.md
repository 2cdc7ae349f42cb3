# Health marked right clocks as wrong

**Fixed.** U6. Wrong answer. Found by an outside test of clients and connectors.

## How it showed

A user set her slow clock and restarted. With most members off, she and the one in reach were an hour behind most.

## Cause

The median was of leads against two settings of her clock.

## Fix

When the clock is set, this run's reports are dated anew. An earlier run's are, once the node agrees with someone who then had the time of most while it had not.
Until a member has answered in this run, the node's own clock is not judged: it may have been set while the node was off.

## Cost

After a restart, a wrong clock of its own is named only once a member answers.

## Tests

`health::a_looker_who_has_set_their_clock_blames_nobody_after_a_restart`, and the case `clients/health_blames_right_clocks`.
Also `health::a_clock_that_was_set_while_the_node_was_off_is_not_blamed_though_nobody_answers`.
