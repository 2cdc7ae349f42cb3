# A member that is wiped and moved at once does not get back by itself

**Fixed.** Hang. Found by a developer.

## How it showed

A member lost its disk and got a new address. It stayed without the group, and members whom only it joined stayed apart. That and its like were [five seeds in 115,000](../lost-messages.md#thirteen-seeds-and-a-denser-swarm).

## Cause

It has no address but its own, and everyone else has only its old one. Unless it is on one network with a member, no datagram can pass.

## What was tried

There is no server to ask, so an address has to be carried by hand. A new card does that: `lost_disks::a_node_that_was_wiped_and_moved_is_invited_by_its_new_card_though_its_clock_went_back`.

## Cost

None.

## Tests

`old_disks::known_issue_a_member_that_is_wiped_and_moved_gets_back_by_itself`, which fails as expected.

## Attempts to break it

A second reader asked whether addresses could be kept with the identity, by reading only. That comes back from paper or from a backup, so it would be no newer than a card that is carried by hand.

## How it ended

The user's own state now [outlasts a disk](../own-state.md). With a bare secret it is as before. Its tests are now plain ones, with an identity file that has papers.
