# A file that was replaced came back

**Partly fixed.** I22. Wrong answer. Found by an outside test of the clients.

## How it showed

A wrong file was replaced by a correction with the right one. After a correction of the caption, `fetch`, a handover and a forward all gave the wrong one.

## Cause

Each went to the original for a correction's file.

## Fix

`files::bearers` has the one rule: a version with no file has that of the latest version that has brought one here, by itself or in a handover. The file routes, roll calls, forwards and handovers all ask it. If that version expires before an earlier one, there is no file.

A file that was replaced under 0.2.0 had no such row, and no migration reads messages. The review of files at each start now writes it, and so does the opening of a handover.

## Cost

That review takes 10 ms for 16 files, and until it reaches one after the upgrade, the first file is still given. Where the bearer's file was enclosed in a handover, only the sharer vouches for it, and a later correction does not say so.

## Tests

The cases `heirs/replaced_file_comes_back` and `upgrades/file_replaced_before_the_upgrade`.
