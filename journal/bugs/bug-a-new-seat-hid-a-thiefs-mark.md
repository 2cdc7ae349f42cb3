# A thief's message was unmarked for whoever got it after that device had been invited again

**Fixed.** Security. Found by a tester of recent fixes.

## How it showed

On real processes, a removed device wrote an urgent order, which two members marked. It was recovered and invited again. A third member then started, and had the order pinned with no mark.

## Cause

A sender who stood was never marked, whichever seat the message was of.

## Fix

A message names the generation of its seat. One of an earlier seat is judged by that seat's removals, as if there were no later one. A thief who names a later seat gains nothing, since it has the key, and can write in that seat once it is given.

## Cost

The envelope is one byte longer. Someone who has been invited again sends no [briefs](../../docs/spec/sync.md#10-the-push-and-places), so its messages are some 35 bytes longer on their last hop.

## Tests

`marks::it_is_marked_too_for_a_member_who_gets_it_only_after_that_invitation`

## Attempts to break it

On real processes a tester had a thief write in a first and in a second seat, and members who were away or wiped marked it. Honest messages of an earlier seat stayed unmarked after a leave, a summary, ten restarts, and their remover's own leave. They were marked for a wiped member if the remover had joined after they were written, although their sender had a seat again.
What that tester found has [a file of its own](bug-an-old-message-of-a-member-who-is-back-was-marked.md).
