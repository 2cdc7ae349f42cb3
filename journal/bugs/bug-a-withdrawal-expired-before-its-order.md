# A withdrawal or an "unable" expired before its order

**Fixed.** R5, R7. Wrong answer. Found by an outside check of clients' records.

## How it showed

An order was kept for good, and expiry was turned on. A member who had been off got the order without its withdrawal. A sender who had been off saw "acknowledged" from someone who had since said "unable".

## Cause

A correction took its time from its original's epoch, which a draft lacks. An answer took the group's.

## Fix

`keep_s_of` in `group/post.rs` gives the time of what is named, sealed or not. When an old disk's drafts are given the group's time, a correction goes with its original, and an answer is only ever lengthened.

## Cost

Such an answer's text is kept as long as its order, and it takes two commits.

## Tests

`ages::the_withdrawal_of_a_waiting_order_lasts_as_long_as_that_whoever_has_chosen_expiry_between`, `ages::an_unable_lasts_as_long_as_its_order`.
