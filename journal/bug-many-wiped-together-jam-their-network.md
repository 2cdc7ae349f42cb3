# Many nodes that are wiped together jam their own network

**Open.** Lateness.

## How it showed

Swarm seeds 771000162 and 771000353 wipe most of a group on a thin network, and ended with a message unsent. No node waits for good there: with a longer drain all is sent, within 67 and 103 s.

## Cause

Each is [in doubt](bug-lost-disk-sealed-for-the-removed.md), so all ask all, and then once more since the others are in doubt too. The hellos wait in the queues that they fill.

## What was tried

It was traced, and no fix has been tried yet.

## Cost

None.

## Tests

`witnesses::known_issue_many_who_are_wiped_together_on_a_thin_network_are_back_in_time`.

## Attempts to break it

None yet.
