# In a schism, a removal was called applied, and the other side listed both its starter and its person

**Partly fixed.** Wrong answer. Found by the check of the promises.

## How it showed

On seed 941 of the profile `schism`, a join and six removals were called applied on the smaller side, while the larger one listed their starters and had none of them. [The first account](bug-a-side-lists-people-who-are-not-in-its-epoch.md) has the rest.

## Cause

Each side refuses all that the other has signed, since it hangs from seats that have ended there. That goes also for the updates of someone whom it has invited itself, who had signed them under another join.

## Fix

Such a member signs its user's removals again, under the join that the other side has given it, once that side has been a rival for 3 s. They are then ordinary removals there.
They follow the ledger that the rival last offered. At first its next hello had to name that very ledger, which on a side that changes twice a second was a matter of luck.
The report remembers them, so the word stays true if its own side falls afterwards.

**What is left** holds on one side only, and the starter says `schism`:

- A removal of someone who was named as with the other side. It means "not here". Carried over, the taps of two sides would empty both.
- A removal that the starter has no right to there, or of another seat than the person has there.
- A join. It could be carried in the same way, and that was rejected: the guest would read what the other side writes, and be one more whom it lists and who is not in its epoch, with a tap to undo that. Nor can the word wait, since the schism may never end.

## Cost

An update and a commit on the other side for each such removal. Someone who was removed for being out of reach in a split is now out on both sides, as after any other heal. No frame or stored type has changed, and an earlier release takes these removals.

## Tests

`camps::a_removal_that_is_called_applied_holds_on_each_side_that_lists_its_starter`, `camps::an_applied_removal_holds_on_its_side_within_ten_seconds_on_a_busy_side_and_lossy_links`, `camps::so_does_one_that_is_asked_for_during_the_schism` and
`camps::a_removal_that_has_been_carried_over_is_still_applied_when_its_own_side_falls` fail without it. Two more show what is not carried.
`camps::known_issue_a_join_that_is_called_applied_holds_on_each_side_that_lists_its_starter` is what is left.

## Attempts to break it

On real processes a tester restarted a member who had been told who is with the other side, and removed that person at once. The names were not on the disk, so the removal was carried over. That came with the fix, and is fixed: the names are now kept, and count until that member has been judged anew or has lost its seat.
`camps::nor_is_it_just_after_a_restart` failed before, and `camps::that_is_forgotten_with_their_seat` holds the limit. A disk that is wiped, or is from before the naming, has no names. A tester then removed such a person at once after one restart, or three, and it was not carried over in 3 runs of 3.

That code is gone. [Any member's word now outweighs an ordinary removal](../membership.md), so such sides unite.
