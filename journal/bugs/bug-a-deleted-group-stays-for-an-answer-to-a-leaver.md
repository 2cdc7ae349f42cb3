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

## What was built, and how it failed

`X404` in [the trials](../single-bug-trials.patch) erases the group, and keeps each owed answer among the node's own rows. The erased node has no ledger, so it can't see the sender come back. The sender's roll call asks those who are gone, and the node answers from that row.

| after the group is erased and the sender is added again | the answer |
|---|---|
| The sender calls the roll, with its disk or after a wipe | Comes |
| It does not, for 30 minutes | Never comes, so its log and its events lack it. Today it comes unasked |

So I322 comes back for any order at which nobody looks. To ask unprompted, a sender would have to seek each former member who never answered, for good.
By reading, the node also can't tell whether the asker has a seat, or has since been removed for cause, and the row would need an expiry. It was not kept.

## Cost

The texts stay on that disk until the order expires, or its sender is back or deletes the group.

## Tests

The case `copies/answer_to_a_leaver_keeps_a_group` is expected to fail.
