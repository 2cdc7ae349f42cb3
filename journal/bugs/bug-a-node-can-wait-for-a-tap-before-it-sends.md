# A node can wait for a tap before it sends

**Open.** K77. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

After a lost disk it waits for every member, even a dead one, and in an organisation for its colleagues. After a restart it waits for any one member. To send sooner could undo a removal, so look after unattended nodes.

## Likely cause

A silent member may hold a removal that the node has lost. A test that demanded a send would contradict that of K29.

## What was done

The wait stays. After a plain restart it ends by itself once any member answers, so the app, the command line and the field guide now say that the tap is only for mail.

## Tests

`witnesses::a_node_that_starts_alone_sends_without_a_tap_once_one_member_is_in_reach`, `witnesses::known_issue_a_restored_node_sends_without_a_tap_although_a_member_is_dead`.

## Why the wait can't end by itself

Take this test's story and that of `witnesses::known_issue_a_user_who_passes_over_the_witness_gives_nothing_away`. The restored node has the same disk, gets the same answers from the same members, and none from the fourth. In one that member is dead, and in the other it is cut off with the only copy of a removal.
A split has no longest time. So a node that ever sends untapped in the first leaks in the second, and K77 and K29 can't both be fixed. The secret is kept.
