# After a long split, one removal was made and undone for minutes

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

On real processes, after a split of two minutes that ended in a schism, 27 commits followed over 69 s with no update. One person's removal was undone eight times, and each time its starter was told that it had lost its seat, which it had not.

## Cause

That person had a seat on each side, and stayed with the other. Members of this side took a few of its old updates on its word, which they could not pass on to each other. They then removed it as a member of the other side, on top of those updates.
The rest refused both, so after 3 s the remover gave way, and dropped its own removal too. Such a removal was never started again. So the person stood again, and handed the same updates to the next member.

## Fix

A node that gives way starts such a removal again at once, on the ledger that the others take. That ends the seat on whose word the updates came. It is still given up if the node loses its join, and so may be on the other side.

## Cost

None.

## Tests

`camps::a_member_of_the_other_side_stays_removed_when_its_remover_gives_way` is one turn of that wheel, as the record has it. `churn --split` demands that no member enters a new epoch from ten seconds after the heal, but never drew this case. On real processes the profile `schism` now holds for the seed that showed it, and for one more. Timing differs from run to run, so that shows little.

## Attempts to break it

A second reader read it, and ran 300 new seeds of `churn --split`, 200 of them with admins. All came to rest.
