# Mail was called loaded after a failed disk had dropped it

**Fixed.** V1. Loss. Found by a review of the design, and shown on real processes.

## How it showed

The disk was full for a second during an upload. The answer was 200 with 20 messages, and the node had none.

## Cause

A request of many calls kept its count while the node was opened again under it.

## Fix

Each request has a handle of its own, whose calls fail with 503 unless they reach the opening that its first did. Neither driver has a part in that.

## Cost

A long read also fails if the disk does meanwhile.

## Tests

`a_request_fails_if_the_node_was_opened_again_between_two_of_its_calls`.
