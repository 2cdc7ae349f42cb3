# A relief's forward dropped a corrected file

**Fixed.** I20. Wrong answer. Found by an outside test of the clients.

## How it showed

A relief forwarded the correction of a file that had been handed over. The copy had only the caption.

## Cause

The forward sought the original in the log, which has no quotes.

## Fix

`files::bearers` has the one rule: a version with no file has that of the latest version that has brought one here, by itself or in a handover. The file routes, roll calls, forwards and handovers all ask it.

## Cost

None known.

## Tests

The case `heirs/forward_drops_handed_file`.
