# A slow clock made a message expire that was written to be kept for good

**Fixed.** R3. Loss. Found by an outside check of clients' records.

## How it showed

A restored node wrote out of reach, a member then chose expiry, and the writer started again ten minutes behind. The message was saved, and then erased everywhere.

## Cause

The draft's date, from one run's clock, was compared with the setting's, from another's. A member's clock that leapt ahead did the same, and so could either for a time that the restored user had chosen.

## Fix

Members tell [running time](../ages.md), and only what was written or chosen in this run can shorten a life.

## Cost

A draft that waits over a restart on an old disk keeps the longer time.

## Tests

`ages::a_restart_with_a_slow_clock_does_not_make_a_waiting_message_expire`, `ages::nor_does_a_member_whose_clock_leaps_ahead`.
