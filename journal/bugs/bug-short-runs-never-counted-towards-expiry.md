# Short runs never counted towards expiry

**Fixed.** S7. Leak. Found by an outside test under stress.

## How it showed

A node that ran for nine minutes at a time still had a one-day message after three days of running.

## Cause

The running time was saved only at expiry's looks, up to ten minutes apart.

## Fix

It goes into [every sync](../ages.md), and an idle node asks for one when a quarter of its run is unsaved.

## Cost

A row of under 30 bytes, once a second at most.

## Tests

`ages::short_idle_runs_that_end_in_power_cuts_count_towards_expiry`.
