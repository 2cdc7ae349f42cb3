# A file that was replaced came back

**Partly fixed.** I22. Wrong answer. Found by an outside test of the clients.

## How it showed

A wrong file was replaced by a correction with the right one. After a correction of the caption, `fetch`, a handover and a forward all gave the wrong one.

## Cause

Each went to the original for a correction's file.

## Fix

`files::bearers` has the one rule: a version with no file has that of the latest version that has brought one here, by itself or in a handover. The file routes, roll calls, forwards and handovers all ask it. If that version expires before an earlier one, there is no file.

## Cost

Not mended: a file that was replaced before the upgrade has no row, since no migration reads messages, so it still comes back. Naming the bearer in each correction would change a signed format. Where the bearer's file was enclosed in a handover, only the sharer vouches for it, and a later correction does not say so.

## Tests

The case `heirs/replaced_file_comes_back`. The case `upgrades/file_replaced_before_the_upgrade` shows what is left, and is expected to fail.
