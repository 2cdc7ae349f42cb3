# A node that starts with no known member in reach sends nothing, though others list someone who is

**Mended by a tap.** Hang. Found by a developer.

## How it showed

A node started, and all whom it took for members were out of reach for good. They listed someone in its reach, whom it had removed or had never heard of. Its messages waited for good. That was [15 seeds in 74,000](../ahead.md#the-swarm).

## Cause

After a start a node sends nothing until it has heard a member, since its disk may be an old one that lacks a removal.

## What was tried

A former member's answer shows nothing of the removals since, so to take it for enough could give a message to someone who has been removed.
The messages stay on the disk, and go once the user has removed those who are gone (`lost_disks::a_node_that_starts_alone_can_write_once_it_has_removed_the_dead`).

No node can decide that alone, but its user can. So a node that has found every member down says `is_alone`, shows the members, and offers to go on without them, as one in doubt does.

## Cost

A tap.

## Tests

`old_disks::a_node_that_starts_with_no_member_in_reach_says_so_and_sends_at_one_tap`.

## Attempts to break it

A second reader asked whether a disk that shows no sign of being a copy could send at once, by reading only. An image shows none either, and the one in reach may be the very person whom it has forgotten removing. Nobody in reach could read the message anyway.
