# An honest member's messages were marked as possibly a thief's

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

On real processes, in 1 run of 5 with much turnover. A wiped member marked 46 messages `after_removal`, and took the ledger that seats their sender 0.14 s later.

## Cause

A message waits for its epoch's ledger, but not if its sender was known from a ledger that had been refused. Such a ledger can still be taken, from someone who can vouch for it.
And all that waited had one timer, so the last to come might hardly wait at all.

## Fix

Each such message waits for its own 6 s, or 10 s while the node listens, or 60 s while a ledger is on its way.

If nobody who has the ledger answers in that time, the mark is still made. To wait without end would lose the messages of a joiner whose invitation is on no disk. So it is taken off again: once the join has come, the message is judged as if it had waited.
A `cleared` event says so. The app then drops the mark, and pins it and rings, if it is urgent or an order. What was written after a removal, under an epoch of the seat that it ended, stays marked though its sender is invited again.

## Cost

A message from someone whose join was refused is shown, and gets its receipt, 6 s later. A peer who drags out a ledger can make that 60 s.
The API has a new event, and the disk a new table. A sender's marks are followed in 256 epochs at a time.

## Tests

`marks::a_joiner_who_was_once_in_a_refused_ledger_is_not_marked_while_its_join_is_on_its_way` fails without it. The run on real processes can't be replayed.
`marks::a_joiner_who_is_marked_while_nobody_can_be_asked_is_cleared_once_its_join_comes` was expected to fail, and passes now. See also `marks::a_client_is_told_once_of_each_mark_that_is_taken_off_even_after_a_power_cut`,
`marks::what_was_written_after_a_removal_stays_marked_though_its_sender_is_invited_again`, and the index's `an_order_is_pinned_once_it_is_cleared_of_its_mark`.

## Attempts to break it

A further reader had a thief's marks taken off. The thief changed the ledger first, a member who had taken that in good faith brought it only later, and the device was invited again.
A mark on someone who has had a seat now comes off only if the epoch's ledger has that seat's removal and a later seat (`marks::a_thief_gets_no_mark_taken_off_by_changing_the_ledger_first`, which failed before, and `marks::a_member_who_is_back_is_cleared_…`).
If a summary has come to stand for that epoch's ledger meanwhile, the mark stays. The app's ringing for a cleared message is now in `trouble.test.js`, which hands the page the events.
The check of the promises found that the first form also rewrote the message's first event, so that the log read differently the second time (profile `schism`, seeds 512 and 513). That event now stays as it was (`marks::the_log_reads_the_same_after_a_mark_is_taken_off`).
A tester found the log and the app unchanged by a restart, a copy and a rebuilt index, and a cleared message erased when it expired. But a member who got a thief's order only after that device was invited again was shown it unmarked, and pinned. That is [mended](bug-a-new-seat-hid-a-thiefs-mark.md).

## A ledger that takes over a minute

`marks::a_joiner_is_not_marked_while_the_ledger_with_its_join_crawls_over_a_thin_link` failed after changes to the link and to fetching. A trace showed that no lead was lost: the fetch was under way, and the 60 s ran out.
The test had no margin. On seeds 0 to 23 its 1,000 updates take 33 to 75 s at 64 kbit/s, and over 60 s on seven.

Now a message waits for up to `GATHERING_LIMIT`, 600 s, as the listening does, while a page has come in the last minute and a member is among those who have updates to give. None of the 24 seeds marks a message.
The cost: pages without end put off a message from someone without a seat for 600 s, if a member seems to have updates all that time. Outsiders alone still get 60 s.
The fetch is no faster. In the trace both the member and the joiner are asked for the ledger, over the one thin link. That was left, since to change it alters every fetch.
