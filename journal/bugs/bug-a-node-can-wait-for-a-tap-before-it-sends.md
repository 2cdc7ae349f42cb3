# A node can wait for a tap before it sends

**Open.** K77. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

After a lost disk it waits for every member, even a dead one, and in an organisation for its colleagues. After a restart it waits for any one member. To send sooner could undo a removal, so look after unattended nodes.

## Likely cause

A silent member may hold a removal that the node has lost. A test that demanded a send would contradict that of K29.

## Test

None.
