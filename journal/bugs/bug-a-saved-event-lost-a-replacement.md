# The log left a replacement out of a saved message's holders

**Fixed.** Q8. Wrong answer. Found by an outside test of the core, on real processes.

## How it showed

The stream named two holders, and the same event from the log one.

## Cause

The log's short form has positions in the roster, and an heir has none.

## Fix

Such an event is logged whole.

## Cost

None.

## Tests

`replacements::a_replacements_receipt_saves_a_message…`, and the case `heirs/saved_event_loses_a_replacement`.
