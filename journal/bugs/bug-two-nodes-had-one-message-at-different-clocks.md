# Two nodes had one message at different clocks

**Fixed.** X1. Wrong answer. Found by the check of the promises.

## How it showed

The check of the promises saw that in three profiles on seed 50917, in two after a restore. It may be R12.

## Cause

Two of the three records were kept, and in both a client retried after a restore. One is R11. In the other the holders were passed over, so the message was sealed twice, and each reader kept the clocks of the sealing that came first.

## Fix

When the first sealing comes second, `dated` gives its clocks.

## Test

`outbox::a_retry_that_was_sealed_twice_ends_with_the_same_clocks_everywhere`.
