# In an old group, a wiped member marked all messages of someone who had left long ago, and had no name for them

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, in 15 runs of 15. Someone wrote ten messages and left, and the group made 1,500 updates. A wiped member fetched the ten from members who held them unmarked, and gave them all with `after_removal`, for good, under a bare ID.

## Cause

A message was judged as it came, when the leave was still in the past that had yet to be fetched. That overwrote its holder's word, which a leave needs. And names were kept only of those who had once been in memory.

## Fix

While the removal of a seat that has ended is not on the disk, the holder's word stands. The message waits for the past, for up to 60 s while that is being fetched, and is then judged by the removal.
Each stretch of the past that knows this node leaves the profiles of those who went in it, and `long-gone` has them.

## Cost

If the past takes longer, or no disk has it, a message goes by its holder's word alone. So a thief's, which a member took in good faith long ago, is then unmarked here as it is there.
One row for each who left while a wiped node was a member. A node that has already fetched its past gets no names.

## Tests

`marks::a_wiped_member_marks_nothing_of_someone_who_went_long_ago` and `marks::a_wiped_member_has_the_name_of_someone_who_went_long_ago` failed before.

## Attempts to break it

A tester ran it again on real processes. All 60 messages were unmarked, and had their sender's name.
