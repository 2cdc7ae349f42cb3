# A roll call was starved by other orders

**Fixed.** Wrong answer. found by a stress test.

Among 45, a client follows three unanswered orders and one more message. After 40 s the last has 35 to 38 people as missing, who all have it.

## Cause

A group's calls share 25 queries a second, and whichever was polled first spent them on asking the reached again. A receipt counted only for the call that had asked, and a ninth call pushed out one whose answers were on their way.

## Fix

A poll only queues its questions. Each turn goes to whoever has waited longest in any call, the missing first. A receipt counts for every call that it names, and no call is forgotten within 20 s of a poll.

## Test

`roll_calls::unanswered_orders_starve_no_other_roll_call`
