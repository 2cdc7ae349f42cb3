# After a split, juniors made rivals of a commit that was on its way

**Fixed.** I152, a part of K103. Late. Found by running `harsh.toml` on new seeds.

## How it showed

Half of them took 10 to 14 s to agree after the heal.

## Cause

The merging commit spreads slowly, since each relay first fetches what it builds on. A junior's turn came after 6 s, and half of such rivals win.

## Fix

A member who waits asks around, and does not commit beside a parked commit. The owner of a lacking refresh tells the senior. That costs two hellos a second while a commit is lacking, on radios of their own. [The figures](../network-one-way.md#rival-commits-on-harsh).

## Test

`jams::hundreds_on_thin_and_lossy_radios_agree_in_ten_seconds_on_these_seeds`, whose seed 4 failed just before.
