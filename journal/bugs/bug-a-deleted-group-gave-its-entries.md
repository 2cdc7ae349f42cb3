# A deleted group still gave its messages to the app

**Fixed.** Security. Found by a tester of the clients.

## How it showed

While a deleted group stayed on the disk for a member who was switched off, `/v1/app/conversations/{group}/entries` gave its messages.

## Cause

The index forgets a group only when it is erased, and two routes asked only the index.

## Fix

They answer `unknown_group`, as the others do.

## Cost

None.

## Tests

`app::a_deleted_group_gives_no_entries_while_it_stays_on_the_disk_for_others`.

## Attempts to break it

A tester asked every route that can be read, but for the streams, for a hidden group's text, before and after a restart. Only `/v1/events` gave it, which keeps a group's events until it is erased.
That has [a file of its own](bug-a-deleted-group-gave-its-events.md).
