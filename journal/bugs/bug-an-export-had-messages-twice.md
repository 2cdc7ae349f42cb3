# An export had messages twice

**Fixed.** Y4. Wrong answer. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

A returner was handed an hour together with a joiner. What she had read before was in two rows of her export.

## Cause

A handover has all that any of its readers lacks, and the export added all of it to the log.

## Fix

`shared::unlogged` leaves out what the log has, for exports and searches. The look-up by ID keeps those, since a handed-over answer finds its question there.

## Cost

One more look at the log for each.

## Tests

The case `clients/export_has_messages_twice`.
