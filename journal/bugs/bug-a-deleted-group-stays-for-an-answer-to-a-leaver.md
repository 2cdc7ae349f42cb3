# A deleted group stays on the disk for an answer to someone who is out

**Open.** I404. Hang. Found by an outside test of fixes.

## How it shows

An order's sender left, and did not delete the group. A member acknowledged, left and deleted it. That disk kept all of the group, hidden, though three members had its messages.

## Cause

It is the price of [I322](bug-a-deletion-erased-an-answer-for-someone-who-was-out.md). The answer is on that disk alone, and a group is erased whole or not at all.

## Fix

None. Three ways were weighed, and none was built.

- To erase the group brings back I322, which is a loss.
- To tell the sender at once gives someone who is out a word from after their removal.
- To leave the answer with a member takes a message, which someone who is out can't write. To keep it without its group takes a new stored record, and a way to deliver it without the ledger.

Two more were followed through the code, and not built.

- To erase only the texts, as expiry does. A shelf that is retired is never taken again, so someone who is invited back would lose what came while the group was hidden.
- To keep the answer alone, and fetch the ledger again when its sender is back. The sender greets nobody who has erased the group, and the node has no address or clock for a group that it lacks.

## Cost

The texts stay on that disk until the order expires, or its sender is back or deletes the group.

## Tests

The case `copies/answer_to_a_leaver_keeps_a_group` is expected to fail.
