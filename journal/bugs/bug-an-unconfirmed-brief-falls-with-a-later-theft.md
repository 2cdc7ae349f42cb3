# An unconfirmed brief falls with a later theft

**Fixed.** I762. Loss. Found by `present_swarm::every_shift_…`, in 5 of the seeds 1000 to 1199.

## How it shows

A new shift has the brief only on [a former member's word](../passing-on.md). That person is added again, and later reported. The brief is then gone, and someone who is back shows the one from their earlier seat, as unconfirmed.

## Cause

Nothing counts on the word of someone who is distrusted, whichever seat it was given in.

## Fix

Hearsay has the time at which a member first had it. It stands if only a later seat is reported, with a later date. A thief can name an earlier seat, but not an earlier time.
A marked copy still falls. But the return makes a new seat, which is owed a copy, so by then a member has sealed one.

A report of the *same* seat still takes it, as `passed_briefs::a_former_members_brief_falls_once_they_are_distrusted` demands: nobody but that person ever vouched for the words.

## Tests

`passed_briefs::a_former_members_brief_outlasts_a_theft_in_their_next_seat`, and `passed_briefs::a_thiefs_brief_falls_although_it_was_taken_for_word_from_an_earlier_seat`. The swarm's judge has lost its excuse.
