# The log and the export lack a marker's kind

**Open.** F12. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

Put it in the label.

## Likely cause

`logbook/line.rs` does not name the symbol.

## Test

The case `log/log_lacks_marker_kind`.
