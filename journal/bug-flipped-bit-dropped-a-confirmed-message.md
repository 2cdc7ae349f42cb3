# A flipped bit in the journal's last record dropped a confirmed message

**Partly fixed.** Loss.

## How it showed

A node was killed after it had answered a send with 200, and one bit of its journal was flipped. It started without the message, and said nothing.

## Cause

A last record that can't be read looks like a write that a power cut tore.

## Fix

Each record is written twice, in the same write and the same sync, and either copy will do. So a flipped bit anywhere in a journal now costs nothing, where it used to set the store aside.
A disk that loses both copies of the last record has not kept what it said it had synced, and still looks like a tear.

## Cost

A sync writes twice the bytes, and a burst is folded twice as often, since a journal's bound is the same. The disk format is 7.

## Tests

`disks::a_flipped_bit_in_the_journals_last_record_costs_no_confirmed_message` is the case that showed it, and passes now. `damage::a_flipped_bit_in_any_record_loses_nothing_not_even_in_the_last` tries each part of each copy.

## Attempts to break it

A second reader damaged the journal of a real node that had been killed, mostly near its end. None of 60 flipped bits cost anything.
But 11 of 40 wiped sectors and 10 of 15 wiped pages dropped confirmed messages in silence, since a short record's copies lie side by side. **That is still open:** `damage::known_issue_a_journal_whose_last_pages_are_wiped_…`.
Copies in different pages would outlast one wiped page. To tell any such loss from a tear takes a second sync. Neither has been tried.
