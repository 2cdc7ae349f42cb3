# Something was kept in memory of people who had left long ago

**Fixed.** Hang. Found by a run of the tests.

## How it showed

After 30,000 updates a running node took 2.08 MB, against a bound of 2.04.

## Cause

When someone is forgotten, their contact and their link go. Whatever spoke of them afterwards made those anew, and nothing dropped them again.

## Fix

Each check-in drops them once more. With each part weighed apart, the node then took 1.80 MB in place of 2.01.

## Cost

A pass over the links for each group, every 40 s.

## Tests

`a_group_costs_little_more_after_thirty_thousand_updates` in `lasting.rs` is unchanged. It is near its bound without this, and failed in one run of two.

## Attempts to break it

None yet.
