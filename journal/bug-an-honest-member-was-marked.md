# An honest member's messages were marked as possibly a thief's

**Partly fixed.** Wrong answer.

## How it showed

On real processes, in 1 run of 5 with much turnover. A wiped member marked 46 messages `after_removal`, and took the ledger that seats their sender 0.14 s later.

## Cause

A message waits for its epoch's ledger, but not if its sender was known from a ledger that had been refused. Such a ledger can still be taken, from someone who can vouch for it.
And all that waited had one timer, so the last to come might hardly wait at all.

## Fix

Each such message waits for its own 6 s, or 10 s while the node listens, or 60 s while a ledger is on its way.

If nobody who has the ledger answers in that time, the mark is still made. To wait without end would lose the messages of a joiner whose invitation is on no disk. What is left to try is an event that takes a mark off again.

## Cost

A message from someone whose join was refused is shown, and gets its receipt, 6 s later. A peer who drags out a ledger can make that 60 s.

## Tests

`marks::a_joiner_who_was_once_in_a_refused_ledger_is_not_marked_while_its_join_is_on_its_way` fails without it. The run on real processes can't be replayed.
`marks::known_issue_a_joiner_is_marked_if_its_message_comes_and_then_nobody_can_be_asked_for_its_join` shows what is left.

## Attempts to break it

None yet.
