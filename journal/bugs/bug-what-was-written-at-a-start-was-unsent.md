# What a member wrote at a start was called unsent, because they had once been removed

**Fixed** [later than this was written](bug-wrong-answers-about-members.md). Wrong answer. Found by a tester of the core.

## How it showed

A member was removed and invited again, and then restored from before that, or was off meanwhile. A message that they wrote at the start ended `unsent`, and a removal ended `starter_lost_seat`, though they were a member throughout.

## Cause

Both were bound to the seat that the disk knew of.

## Fix

A message that is written while the node listens takes the seat that the listening ends with.

**What is left:** the removal is refused as before. Nothing shows whether it was asked for before its starter's own removal or after, and to carry it out would let an invitation revive what a removed member had asked for. So it takes another tap. Messages are unsent as before if the node restarts once more while it listens.

## Cost

A message that was written out of reach, just after a start, goes out unmarked if its sender is removed and invited again meanwhile.

## Tests

`outbox::what_is_written_at_a_start_goes_out_in_a_seat_that_the_disk_did_not_know_of`. What is left: `outbox::known_issue_so_does_a_removal`.

## Attempts to break it

A tester ran the first case again on real processes, and the message was saved in 3 runs of 3. In four more, such messages went out in order and not to someone who had been removed meanwhile, and stayed unsent if their writer was out.
If the node was restarted before it had heard anyone, they were still called unsent.
