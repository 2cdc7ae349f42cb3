# A flipped bit or a wiped page at the journal's end dropped confirmed messages

**Partly fixed.** Loss. Found by the review of cd740aa.

## How it showed

A node was killed after it had answered a send with 200, and one bit of its journal was flipped. It started without the message, and said nothing.

## Cause

A last record that can't be read looks like a write that a power cut tore.

## Fix

Each record is written twice before the same sync, 16 KB apart, and either copy will do. So one damaged bit, sector or page anywhere in a journal costs nothing.

After each sync, the number of records goes to the file `tally`, which is never synced. It can be behind, but never ahead. A journal with fewer records has lost some, so [it is set aside](bug-a-lost-record-cost-the-whole-store.md) and the user is told.
A copy of the folder is not held to its tally, which may have been copied later. The node takes a copy for a backup, and listens before it sends.

**No fix is possible** for a disk that loses both copies and the count, since the files are then just what a power cut before that sync would have left. The system writes the count out within about half a minute.
A second sync would close that gap, at twice the wait for every message, and the same three pages could still be lost.

## Cost

A sync writes twice the bytes, in two pages and not one, and a burst is folded twice as often, since a journal's bound is the same. The disk format is 7.
Against copies side by side and no tally, a sync takes about a seventh more CPU: 410 to 422 µs against 354 to 377, in three runs each of `sync_load` with 100 processes, in a test build on a busy machine. Its median wait was 2.6 to 2.9 ms either way.

## Tests

`disks::a_flipped_bit_in_the_journals_last_record_costs_no_confirmed_message` is the case that showed it, and passes now. `damage::a_flipped_bit_in_any_record_loses_nothing_not_even_in_the_last` tries each part of each copy.
`disks::a_wiped_page_of_the_journal_costs_no_confirmed_message_and_a_wiped_journal_is_told_of` has a real node, and fails with the copies side by side.
`damage::any_one_page_of_a_journal_may_be_wiped_and_nothing_is_lost` tries every page after each of eight records, and `a_journal_whose_last_pages_are_wiped_or_cut_off_is_set_aside` has the tally.
`damage::known_issue_the_loss_of_both_copies_of_a_record_and_of_its_tally_is_noticed` is expected to fail.

## Attempts to break it

The first fix had the copies side by side. A second reader damaged the journal of a real node that had been killed, mostly near its end. None of 60 flipped bits cost anything.
But 11 of 40 wiped sectors and 10 of 15 wiped pages dropped confirmed messages in silence.

Another tried to have a sound store set aside by its tally, and failed. The tests in `faults` open copies, which ignore it. So they were run once with the files' inodes and times made all alike, so that each passed for the store's own.
No power cut, kill, failed call or full disk, at any point, had it set aside. Those tests now also demand that the tally is never ahead, and fail if it is written before the sync.

A further reader found two faults, which are fixed: [a bad sector stopped the start](bug-a-bad-sector-stopped-the-start.md), and [one lost record cost the whole store](bug-a-lost-record-cost-the-whole-store.md).
They found no way round the argument that no fix is possible. To take every unclean stop for a loss would tell of it, but would have each plain restart wait for every member.

## The second sync (K8)

The tally is now synced too before a command is answered. So what a user was told has been done takes three damaged pages to go unnoticed, after a power cut as after a kill.
Other syncs hold only what members can give again, and don't wait for it. **Cost:** each command that writes waits for two syncs, and a message goes out after both.
`faults::a_counted_sync_is_in_the_tally_after_a_power_cut` shows it. For three pages the argument above stands.
