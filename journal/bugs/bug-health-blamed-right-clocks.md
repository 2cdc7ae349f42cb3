# Health marked right clocks as wrong

**Partly fixed.** U6. Wrong answer. Found by an outside test of clients and connectors.

## How it showed

A user set her slow clock and restarted. With most members off, she and the one in reach were an hour behind most.

## Cause

The median was of leads against two settings of her clock.

## Fix

When the clock is set, this run's reports are dated anew. An earlier run's are, once the node agrees with someone who then had the time of most while it had not.

## Cost

If the clock was set while the node was off, it is still called wrong until one member answers.

## Tests

`health::a_looker_who_has_set_their_clock_blames_nobody_after_a_restart`, and the case `clients/health_blames_right_clocks`.

## What is left

A clock that was set while the node was off is blamed until a member answers. Alone, the node can't tell that from time that has passed. No fix has been tried. The test is `health::known_issue_a_clock_that_was_set_while_the_node_was_off_is_not_blamed_though_nobody_answers`.
