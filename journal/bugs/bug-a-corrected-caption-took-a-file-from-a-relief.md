# A corrected caption took a file from a relief

**Fixed.** I21. Wrong answer. Found by an outside test of the clients.

## How it showed

A file was handed over, and then its caption was corrected. The relief's app offered it nowhere. If the caption had been corrected before the handover too, `fetch` found no file.

## Cause

The app showed a file only on the message that had brought it, which was now an outdated quote. An enclosed file was catalogued under its correction, and sought under the original.

## Fix

`files::bearers` has the one rule: a version with no file has that of the latest version that has brought one here, by itself or in a handover. The file routes, roll calls, forwards and handovers all ask it. The app asks the node for a correction's file, in its dialog, and in the conversation where the earlier version is not there.

## Cost

Two rows for each correction that brings a file, and one request for each such dialog or bubble.

## Tests

The cases `heirs/relief_loses_corrected_file` and `heirs/second_correction_404`.
