# A mark stayed after its sender was let in

**Fixed.** X2. Wrong answer. Found by the check of the promises.

## How it showed

The check of the promises saw that once, in `storm` on seed 50917.

## Cause

The record is gone, so this is from reading, and from a simulated story that breaks the same clause. A mark was kept for review only while its sender was doubted or in question. One that was set while the sender waited outside was final.

## Fix

Every mark is kept for review until its sender has a later seat.

## Test

`marks::what_a_guest_wrote_before_it_had_to_wait_outside_is_cleared_once_it_is_let_in`.
