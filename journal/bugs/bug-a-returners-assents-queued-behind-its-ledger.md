# A returner's assents queued behind four copies of its ledger

**Fixed.** Late. Found by `advances::a_removal_that_is_made_while_a_returners_ledger_is_coming_holds_for_what_it_writes_next`.

## How it showed

A returner heard of a removal in 0.2 s, and its next message then waited for over ten.

## Cause

A long page outlasts the asker's patience, so it fetched the same pages from all four peers. They filled its radio, and each assent took 2 to 5 s.

## Fix

`asking::can_wait`: a node that is ahead of its ledger begins no further fetch while one is open, for up to 64 s. That test fails without it.

## Cost

A source that never ends its ledger keeps a better one waiting for as long.
