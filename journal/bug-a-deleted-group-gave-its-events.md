# A deleted group still gave its messages as events

**Open.** Security. Found by a tester of the clients.

## How it showed

While a deleted group stayed on the disk for a member who was switched off, `/v1/events` and its stream gave its texts.

## Cause

The log keeps a group's events until the group is erased.

## Fix

One was tried, and undone: both left out the events that have a text, for as long as their group was hidden. Only the node's own user can read them, so that was the lesser bug.
Left to try: leave out for good only what was logged before the group was deleted.

## Cost

None.

## Tests

`app::known_issue_nor_does_it_give_its_events`

## Attempts to break it

With that attempt, on real processes, a tester had a client follow the stream while a hidden group fetched saved messages and was then brought back. It never got those, in 4 runs of 14, and random load hit that too.
