# A group stays two if one side removes everyone while the other chooses admins

**No fix is possible.** Hang. Found by a tester of the core.

## How it showed

A member was cut off, and removed all the others. They chose an admin meanwhile. After the heal both sides said `schism` for good, and the others went on listing that member.

## Cause

They refuse its removals, since it is no admin. It refuses their choice of admins, since its author has no seat. With one of them left in its ledger, it gives way.

## What was tried

Either side would have to yield, and each sees just what an attack looks like. If the remover yields, any removed thief undoes its removal by naming itself admin on a branch from before.
If the others yield, any member removes the admins on a branch from before they were chosen. It is [the argument for any schism](bug-a-long-split-ends-in-a-schism.md): a signature has no date.

## Cost

None.

## Tests

`admins::known_issue_someone_who_removed_everyone_while_they_chose_admins_is_one_group_with_them_again`.

## Attempts to break it

None yet.
