# A removal was called applied in an epoch that still listed its person

**Open.** Wrong answer. Found by a developer, in a regression scenario.

## How it showed

`scenarios/regressions/formers-owe-each-other.toml` broke `order/untrue_word` once, with changes to the network layer that have not been kept: node 27's removal of node 36 ended as applied, and that epoch still listed them.

## Cause

It has not been traced. Those changes touched nothing that decides a word, so the fault is probably in this code too, or else in the verdict.

## Fix

None has been tried. The next step is to run that file on other seeds until it shows.

## Cost

None.

## Tests

None shows it: on this code that scenario passes.

## Attempts to break it

None yet.
