# After two people had deleted a group and come back, nothing that one wrote entered the other's inbox

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, with no fault. A and B had a message that nobody else could read. C joined, and A wrote another. A and B left and deleted the group, and C invited them again.
The second came back, and waited for the first for good. So did all that A wrote from then on, which B was given only *ahead*. It hit 11 of 30 pools of a random load with deletes.

## Cause

Both rightly erased the first, since both had it. But each also forgot that it had been shown it.

## Fix

The last count that was shown of each run outlasts a deleted group, under a hash of the group, the sender and the run. A message that would be offered ahead is shown instead, if all that it lacks had been shown by then.
The counts are not used for receipts, since the messages are gone. Nor are they used at once: what others still hold comes back and is shown again, in order.

## Cost

Such a message waits 15 s. One that was shown before the deletion, and comes back even later than that, is given as *late*.
Up to 16,000 counts stay on the disk for each deleted group. Beyond that, or if the disk is lost too, the mark stays as for any message that is lost for good.

## Tests

`leavers::nobody_waits_for_a_message_that_they_had_before_they_deleted_the_group` failed before.

## Attempts to break it

A tester tried it on real processes with two runs of the sender, a second deletion, a restart of both after the deletion, and a kill during the wait. All five cases were shown in order.
A random load with deletes, splits and kills on four pools of six found nothing in 713 messages.
