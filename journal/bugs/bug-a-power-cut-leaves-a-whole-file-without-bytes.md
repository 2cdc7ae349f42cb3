# A power cut leaves a whole file without its bytes

**Fixed.** I501. Wrong answer. Found by an outside check of a record of requests under faults.

## How it shows

After a power cut, 18 of 36 readers' copies of small files said `whole`, and their bytes gave `file_not_here`. The keepers' copies were sound. Only a read has the others fetched again.
The simulated disk writes nothing back by itself, so on a real one it takes a cut within some 30 s of a file's coming.

## Cause

Only those who promise to keep a file sync it, and a start does not check the rest.

## Fix

A blob that has become whole goes into the next sync, with a row that says so. A start checks each blob of full length that lacks that row, which are those of the last seconds.
To check all at each start would read 2 GB. To sync before saying `whole` would add a sync for each photo, and a length could still outlast its bytes.

## Cost

A row for each file. Blobs of earlier releases are taken to be synced, so one that a cut had spoilt before the upgrade is found only when it is read.

## Test

The case `losses/power_cut_leaves_a_whole_file_without_bytes`.
