# An unconfirmed brief falls with a later theft

**Open.** I762. Loss. Found by `present_swarm::every_shift_…`, in 5 of the seeds 1000 to 1199.

## How it shows

A new shift has the brief only on [a former member's word](../passing-on.md). That person is added again, and later reported. The brief is then gone, and someone who is back shows the one from their earlier seat, as unconfirmed.

## Cause

Nothing counts on the word of someone who is distrusted, whichever seat it was given in.

## Attempts

None. An earlier seat's word could be spared where a member has sealed it. A marked copy can't be, since a thief can name an earlier seat.
The swarm's judge ends a run in which an unconfirmed brief has gone with a theft. It still fails one in which anyone shows the thief's.

## Test

`passed_briefs::known_issue_a_former_members_brief_outlasts_a_theft_in_their_next_seat`.
