# Someone who had left was put back for good, and a new name was lost, if admins were chosen meanwhile

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

A member was cut off while the others chose admins. It invited or removed someone, and then left. After the heal it was a member again, and its leave was refused with `starter_lost_seat`. A name that it had given the group vanished, and nothing said so.

## Cause

What follows an update that only an admin may make is refused with it. A node never started an update again once it had lost its seat, and a name has no report by which it could.

## Fix

A node that drops its own leave signs it again, if it then stands under the very join that it gave up. Someone who has been invited since stays. So it does with the group's name, if that was its own.

## Cost

Someone who leaves one side of a schism now leaves the other too, if it seats them by the same join. They have to be invited.

## Tests

`admins::a_leave_holds_and_a_name_falls_though_both_follow_an_update_that_only_an_admin_may_make` failed before.

## Attempts to break it

A tester tried a restart at the heal, a deleted group, and a backup from before the heal, on real processes. Each leave held, no later invitation was undone, and no backup brought an old name back. The restored node did call its leave refused, though its lost life had carried it out.
A name that is signed again competes like any from across a split: it beat one later name, and lost to a series of four.
