# A withdrawn position was handed back

**Fixed** before any release. Wrong answer, found by reading and shown in simulation.

A member shares a position, restarts, and moves or hides after the group's time to keep has been shortened. Then that device is never heard again.
Once the short time is up, a member who was cut off with the first position hands it to others, and their maps show it for the rest of its day.

## Cause

Only the signed copy of the later fix held off an earlier one from another run, and it was erased with the time to keep. So was word of hiding, which then never reached the holder of the old position.

## Fix

Word of hiding has no place in it, so it is kept for a day. The count of an erased location holds off earlier ones for a day too.
No longer, since a wiped author whose last fix nobody holds counts from one again.

After a move, the cut-off holder still shows the first position, with its true age, and offers it in vain until its day is over.

## Test

`map::an_old_location_is_not_handed_back_once_a_shorter_time_to_keep_is_up`
