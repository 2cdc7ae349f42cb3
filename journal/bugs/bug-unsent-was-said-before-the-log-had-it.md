# A message was called unsent before the log had that

**Fixed.** Wrong answer. Found by a run of the tests.

## How it showed

On a busy machine, `app::a_message_that_was_never_sent_does_not_read_like_one_that_was` failed once: the API called a message unsent, and `tidewater read` then did not.

## Cause

By reading, since it did not recur: the state of a message is answered at once, and the log has only what is synced.

## Fix

That word is given only once it is on the disk.

## Cost

To ask after an unsent message takes a sync, and fails while the disk does.

## Tests

That test, which demands what it did. Nothing forces the race.

## Attempts to break it

A tester polled as fast as it could, on real processes. It held in 12 runs of 12.
