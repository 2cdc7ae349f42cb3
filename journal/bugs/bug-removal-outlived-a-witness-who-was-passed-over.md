# A restored node missed a removal that a dead witness had handed on

**Fixed.** Security. Found by a reviewer who was trying to break another fix.

## How it showed

A restored node heard a member, who then took the removal from the witness and went out of reach. The witness died, and was passed over. The node sealed for the removed member, though a member whom nobody had passed over held the removal. The verdict excused that.

## Cause

An answer counted however old it was, and a user may take hours to tap. The verdict asked that the first holder, too, be one who had to be heard.

## Fix

After someone is passed over, all who were heard before are heard once more. The verdict goes by who holds the removal when the message is sealed.

## Cost

One more round of hellos after a tap, and another tap if someone has gone away meanwhile.

## Tests

`witnesses::a_removal_that_passes_to_someone_who_was_heard_is_not_missed_when_its_witness_dies_and_is_passed_over`, which failed before and passes, and the verdict's `removal::passing_over_the_first_holder_does_not_excuse_one_to_whom_it_has_handed_the_removal`.

## Attempts to break it

A second reader found nothing, by reading only.
