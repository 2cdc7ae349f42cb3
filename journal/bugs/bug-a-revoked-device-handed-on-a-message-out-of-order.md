# A revoked device handed on a message that was then shown out of order

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

Only Ana held Ben's "one" when her device was revoked and his was wiped. He wrote "two". Her device then met a member who is not enrolled, and everyone was shown "one" after "two", unmarked. That was 4 runs of 4.

## Cause

A sender who has lost a disk does not wait for a revoked key. But only nodes that have the notice stopped hearing that key.

## Fix

A node that is not of the group's organisation takes no messages from a key whose revocation its ledger records. It still takes updates, by which it may learn that the key is back. The tester's script showed only "two", in 2 runs of 2.

## Cost

A message that only a revoked device still holds is lost, as it already was where everyone is enrolled.

## Tests

`order::a_revoked_device_hands_no_message_that_was_written_off_to_a_member_who_is_not_enrolled`.

## Attempts to break it

A tester had the key reinstated, twice, on real processes, and a member who is not enrolled heard it again.
