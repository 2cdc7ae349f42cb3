# An honest former member's messages were marked, if their device had been started over 16 times

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, someone wrote 30 messages with a restart after each, and was removed or left. A member who had been away, or was wiped, was given 14 of them with `after_removal`, for good. They were a random choice.

## Cause

A removal has room for 16 runs, took the first by their random IDs, and vouched for no others.

## Fix

It names the latest 16. If that list is full, a message of another run needs only a member's word that it came in time, as long as the reader has been shown nothing of the runs that are named.
Honest runs that were left out come before those, and what a thief writes with the app comes after them.

## Cost

A removal reads a row for each run of its target. A thief with a tampered device that has written in 16 runs can be heard unmarked through a member who has not heard of the removal, by a reader who has missed all 16.

## Tests

`marks::nothing_is_marked_that_was_written_in_time_however_often_its_sender_had_started` and `marks::a_thief_who_has_started_as_often_is_marked_all_the_same` failed before.

## Attempts to break it

A tester ran it six times on real processes. It held.
