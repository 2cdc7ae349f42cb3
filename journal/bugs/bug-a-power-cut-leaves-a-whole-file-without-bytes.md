# A power cut leaves a whole file without its bytes

**Open.** I501. Wrong answer. Found by an outside check of a record of requests under faults.

## How it shows

After a power cut, 18 of 36 readers' copies of small files said `whole`, and their bytes gave `file_not_here`. The keepers' copies were sound. Only a read has the others fetched again.
The simulated disk writes nothing back by itself, so on a real one it takes a cut within some 30 s of a file's coming.

## Likely cause

Only those who promise to keep a file sync it, and a start does not check the rest.

## Attempts

None. A start after a kill could check the files that were never synced.

## Test

The case `losses/power_cut_leaves_a_whole_file_without_bytes`.
