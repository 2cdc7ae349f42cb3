# A message leaves out a member whom its sender lists

**Open.** R10. Loss. Found by an outside check of a record of requests under faults.

## How it shows

For about half a second after a heal, messages are sealed without someone who joined on the other side. The roll call says `left_out`: send it again.

## Likely cause

`epochs/gate.rs` waits only for the node's own guests.

## Test

The case `seats/message_leaves_out_a_seated_member`.
