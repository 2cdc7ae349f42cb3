# A retry after a lost disk was sealed again, for someone who had joined since

**Partly fixed.** I310. Security. Found by an outside check of a record of requests under faults.

## How it showed

A message was saved amid 600 others. Its sender was wiped, and someone joined. The sender came back over 256 kbit/s, and its client repeated the request
with its retry key. That gave the same ID, but the message was sealed under the new epoch, and the joiner read it.

## Cause

Behind a long backlog, a node in doubt goes on once the last of its own messages are back. So it did not know the key.
The mark of a repeat spares only those readers who have the first sealing.

## Fix

A draft with a retry key [waits until the node's own messages are back](../lost-disks.md#retries), unless its client says that it is a first try, or its holders say that it is new.
The first fix asked two holders for each such ID, and sealed after 180 s. That leaked, and was slow ([I460](bug-a-keyed-message-waited-with-a-holder-in-reach.md), [I462](bug-one-dead-holder-stopped-keyed-messages.md)).

## A request that says its age

A client may say for how long it has held a request (`waited_s`), and the app does in each repeat. When a node goes on without a possible holder, it notes the time, and who is sure to be a reader of all that it lacks.
A keyed draft that was written before that time is called `unsent` if anyone else is a member when its turn comes. That judges each request, so it covers a retry after the tap, and sends back nothing of a program that gives no age.
To have each request name an epoch was not built: that is a new field in six routes, and a wiped node may not know the lost life's epochs.

**Cost.** A new message that the app held while its node was lost goes back too, and takes one tap.

## What is left

A request with no `waited_s` is sealed again if the user passes over all holders, or all have left and are silent. [No node can tell](../lost-disks.md#what-no-design-tells-apart) that from a new key.

## Built, and not merged: it goes back to the user

When a node goes on without a holder, each keyed draft that is not known to be new is called `unsent`, if someone has joined since the backup and since the node's last message that is back. The first sealing takes its place if it comes. [The patch](../unproven-retries-go-back.patch) has it.

| the retry waits when | without | with |
|---|---|---|
| its holders are passed over: a wipe or a restore, with and without a restart | the joiner reads it, 4 of 4 | `unsent`, and `saved` once a holder is back |
| a silent leaver is given up | the joiner reads it, 2 of 2 | the same |
| holders are passed over behind a backlog | the joiner reads it | the joiner does not |
| it comes only after the tap | the joiner reads it | **the joiner reads it** |

It fails in two ways. The last row stays, since a dead holder stays unheard for good, and to cover it would stop every later keyed message.
And a *new* message of a program that follows 0.3.0's manual goes back too, with no tap at all where a leaver is off. That breaks [promise 13](../../outside/promises/PROMISES.md), that an accepted message is sent unless its sender loses its seat.

## Tests

In `newest_first`: `a_retry_from_the_middle_of_a_lost_history_is_not_sealed_for_a_later_joiner`, and `a_retry_is_not_sealed_for_a_later_joiner_while_no_holder_is_in_reach`, which was the known issue. `forgetting_swarm`.

`unproven_retries` has the requests that say their age, of which six failed before. Its known issues are what is left.
