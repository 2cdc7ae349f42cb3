# One tap for all groups missed some

**Fixed.** Hang. I976. Found by the case `limits/wiped_base_chokes_on_absent_members`, in 7 runs of 19.

## How it showed

A wiped base named its absent members in all 200 groups. After `DELETE /v1/unheard` a group still waited for its five, until a second tap.

## Cause

A group names a member by its own wait, or by the wait for colleagues that all groups share. The route went through the groups in turn, and the first ended the shared wait. A group whose own wait was still short then named nobody.

The first guess was that the case tapped too early. It failed as often once it waited for every name.

## Fix

The route notes whom each group names before it passes over anyone.

## Cost

It makes the list of groups once.

## Test

That case. It shows the bug only by a race.
