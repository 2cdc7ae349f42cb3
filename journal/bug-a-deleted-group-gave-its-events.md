# A deleted group still gave its messages as events

**Fixed.** Security. Found by a tester of the clients.

## How it showed

While a deleted group stayed on the disk for a member who was switched off, `/v1/events` and its stream gave its texts.

## Cause

The log keeps a group's events until the group is erased.

## Fix

Both leave out the events that have a text, for as long as their group is hidden. The app's index still reads them, since a new invitation brings the group back.

## Cost

A client that passes such events is not given them later if the group comes back. It has to read from an earlier cursor.

## Tests

`app::a_deleted_group_gives_no_entries_while_it_stays_on_the_disk_for_others`.

## Attempts to break it

None yet.
