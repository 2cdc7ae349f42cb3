# An old disk gave ended things as confirmed

**Fixed.** I1137. Wrong answer. Found by an outside test.

## How it showed

A backup was put back out of reach. The node knew that, and still gave a called-off order, a closed SOS, a marker that was off and a replaced brief as confirmed.

## Cause

What was confirmed went by seats alone.

## Fix

`Group::is_current` feeds all four flags. A node is not current while it is out, nor after a lost disk until it is level with one member who can read all that it holds. A call that has come in this run still rings.
An unanswered order on such a disk still rings, and a call from before the start does not.

## Test

`unconfirmed::what_it_has_is_unconfirmed_until_one_member_is_heard_after_a`, and the case `sos/old_disk_gives_ended_things_as_standing`.
