# A deleted group still gave its messages as events

**Fixed.** Security. Found by a tester of the clients.

## How it showed

While a deleted group stayed on the disk for a member who was switched off, `/v1/events` and its stream gave its texts.

## Cause

The log keeps a group's events until the group is erased.

## Fix

The node notes where the log stood when the group was deleted, and leaves out the texts up to there for as long as it is hidden.

**What is left:** texts that arrive after the deletion are given. The first fix left those out too, and was undone, since a stream then missed saved messages if the group came back. Only the node's own user can read them, so that is the lesser bug.

## Cost

One row for each such group.

## Tests

`app::a_deleted_group_gives_no_events_while_it_stays_on_the_disk_for_others`. What is left: `requests::known_issue_nothing_that_arrives_for_a_declined_group_is_given_as_an_event`.

## Attempts to break it

With the first fix, on real processes, a tester had a client follow the stream while a hidden group fetched saved messages and was then brought back. It never got those, in 4 runs of 14, and random load hit that too.
With the present fix a tester deleted a group of 700 messages, and read the log in pages of 1, 7 and 500, and as a stream after a restart. Each gave the same 365 events, with none of those texts and both of another group's.

## How it ended

Texts are left out while their group is hidden, and moved to the end of the log if it comes back. So a stream gets each once, from any cursor. To log them twice would have doubled them for whoever reads from 0. Its tests are now `requests::nothing_that_arrives_for_a_declined_group_is_given_as_an_event_until_that_is_back` and the first above.
