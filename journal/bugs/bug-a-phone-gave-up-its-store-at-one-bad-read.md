# A phone gave up its store at one bad read

**Fixed.** Loss. Found by a review of the design.

## How it showed

Only by reading.

## Cause

The first sign of damage counted, and so did any error without a code of SQLite's. The store that had been set aside before was deleted.

## Fix

Damage counts if a second connection meets it too, and only errors about the contents are damage. Every store that is set aside is kept.

## Cost

Those take up the phone's quota, and nothing in them expires.

## Tests

`plain::a_store_counts_as_damaged_only_if_it_reads_wrong_twice`. The keeping of earlier stores has none.
