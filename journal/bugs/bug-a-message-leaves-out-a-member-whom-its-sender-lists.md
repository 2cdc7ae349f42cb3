# A message leaves out a member whom its sender lists

**Fixed.** R10. Loss. Found by an outside check of a record of requests under faults.

## How it showed

For about half a second after a heal, messages are sealed without someone who joined on the other side. The roll call says `left_out`: send it again.

## Cause

`epochs/gate.rs` waits only for the node's own guests.

## Fix

A node awaits every trusted member, and not only its own guests.

## Cost

Messages wait for the commit after a join from the other side, as after a removal.

## Test

`gate::after_a_heal_nothing_is_sealed_without_a_member_whom_the_sender_lists`, and the case `seats/message_leaves_out_a_seated_member`.
