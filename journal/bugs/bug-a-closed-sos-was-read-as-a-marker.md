# A closed SOS was read as a marker

**Fixed.** I1209. Crash. Found by the wide runs of `present_swarm`, and never released.

## How it showed

In 14 of 300 runs a node stopped as a handover expired: "a row in the table Marker can't be read".

## Cause

What an expired closing leaves was kept under `ended sos`, and handed markers that have ended under `ended`. Names in a key have no end mark, so the scan for the second took in the first.

## Fix

The first is `closed sos`.

## Cost

None.

## Tests

`wide::nothing_that_has_ended_or_fallen_is_confirmed_and_all_that_stands_is_shown`, of whose 60 seeds 4, 6, 48 and 53 stopped so.
