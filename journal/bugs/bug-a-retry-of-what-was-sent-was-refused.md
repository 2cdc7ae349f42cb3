# A retry of something that had been sent was refused

**Fixed.** V3, C14, R9. Wrong answer. Found by a review of the design, and by two outside tests.

## How it showed

A forward, an "unable", a handover or a private message got 409 when it was repeated after a correction, a restart or a leave. Any send got 404 after a deletion.

## Cause

Checks of the present state came before the key was looked up, and its row had a digest of the message, which a forward or a handover could no longer make.

## Fix

`node/retries.rs` is asked first. Those two routes keep a second row, with a digest of the client's request. An erased group leaves a hash of each key, so that it can't send twice. To leave the ID too would let a thief try guesses at a deleted text, so there the key is refused, as after an expiry.

## Test

`second_thoughts::each_keyed_request_has_its_first_answer_after_a_restart_a_withdrawal_a_leave_and_a_deletion`, `outbox::a_retry_sends_nothing_more_after_its_group_was_erased_and_has_come_back`
