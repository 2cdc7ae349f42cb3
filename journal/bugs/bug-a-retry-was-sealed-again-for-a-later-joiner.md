# A retry after a lost disk was sealed again, for someone who had joined since

**Partly fixed.** I310. Security. Found by an outside check of a record of requests under faults.

## How it showed

A message was saved amid 600 others. Its sender was wiped, and someone joined. The sender came back over 256 kbit/s, and its client repeated the request
with its retry key. That gave the same ID, but the message was sealed under the new epoch, and the joiner read it.

## Cause

Behind a long backlog, a node in doubt goes on once the last of its own messages are back. So it did not know the key.
The mark of a repeat spares only those readers who have the first sealing.

## Fix

Until those last messages have had their turn, a draft with a retry key waits while a holder is asked for its ID: `Choice::Retried`, in `sync/retries.rs`.
If the holder has it, it is fetched by name and takes the draft's place, like any message that comes back.

To hold such drafts until the whole backlog has come was considered, and not built. The app gives every message a key, so an order
would have waited for all of the history.

## Cost

A new `Choice` on the wire. While that backlog is coming, each message with a key takes one more round trip, one after another, and two holders look through their logs' outlines.
On a thin link that trip waits behind the backlog, and took 2 to 12 s ([I462](bug-one-dead-holder-stopped-keyed-messages.md)).
With no holder in reach, or only later joiners, the first such draft and all behind it wait for 180 s ([I460](bug-a-keyed-message-waited-with-a-holder-in-reach.md)).

## What is left

After those 180 s it is sealed as before, as it is when the user has passed over all holders. A new message can't be told from a retry then, and to wait on would silence a node that is cut off.
The first answer of two holders counts. If that one has yet to get the message, or its user has deleted it, it is sealed again too.

## Tests

`newest_first::a_retry_from_the_middle_of_a_lost_history_is_not_sealed_for_a_later_joiner`, and `a_retry_of_a_message_from_the_middle_of_a_lost_history_is_shown_once` for the wait's end.
For what is left, `newest_first::known_issue_a_retry_is_not_sealed_for_a_later_joiner_while_no_holder_can_be_asked`.
