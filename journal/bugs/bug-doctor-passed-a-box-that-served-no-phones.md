# `doctor` passed a box that served no phones

**Fixed.** Wrong answer. I1237. Found by an outside test of the operator's tools.

## How it showed

A box whose gate could not bind its address, or that ran from a copy or a backup, served or enrolled no phone. `doctor` exited with 0, and `gate` said that it was open.

## Cause

The gate's status gave what was saved. What had failed went only to the log.

## Fix

The status has `faults`: an address that can't be bound, a desk that a copy has closed, and whatever failed at the start or as a new box opened. `doctor` fails on each, and `gate` prints them.
`doctor` also fails a box whose gate is closed, and warns if its desk is closed or its poster is down.

## Cost

Two or three more requests by `doctor`. A new box that could not open its desk still has to be started again, as it now says.

## Test

The case `tools/doctor_passes_a_box_that_serves_no_phone.py`. It does not cover a failure at the start, or the two warnings.
