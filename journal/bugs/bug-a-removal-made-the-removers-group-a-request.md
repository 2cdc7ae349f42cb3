# A removal made the remover's own group a request

**Fixed.** Silent alarm. I1016. Found by an outside test of the fix of I1001. No release had it.

## How it showed

Sam had left and come back, and removed someone who had first been added together with him. His group was then a request, so no SOS rang there.

## Cause

Any removal counted as his leave if that person's join was the one that he had once left.

## Fix

Only his own does.

## Cost

None.

## Test

`consent::a_returner_who_removes_someone_of_their_first_join_keeps_the_group`.
