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
