# A change of shift erased every copy of a saved file

**Fixed.** S1, R1, R2. Loss. Found by an outside test of the core under stress, and by the check of a record of requests.

## How it showed

The old shift handed over, left and deleted the group. The new shift could read the quotes, and their photo was on no disk. So it was for a removed member who was still owed a file.
Two leavers' deletions left a saved message on one disk, and one wipe ended it.

## Cause

Messages and files each had a rule. A file went once two of its epoch's present members held it, or all of them, which for the last leaver was none. A shelf went once two members held it, or no reader was known to lack it.
Whoever was given a handover fetched its files only on a tap. By reading: one who evicted could count a leaver who was counting it, and a leaver counted a holder's word of any age.

## Fix

`copies::may_go` is the one rule. Erasing a group or a whole file takes the `Permit` that only it gives. Holders are asked again at the deletion, and a node's own `Filed` voids its eviction's answers.
Former members say `Done` of a file that they need no more. Whoever is given a handover opens it unasked, and they keep its files among themselves.

Members can't tell which files a handover quotes, so they take all of its hours. Listing them in the message would tell the group what was shared, and only a few hundred would fit.

The first fix failed on seed 64 of the new swarm. The holders had left before the handover, and so knew nothing of it. Its sharer lacked the file, erased the group, and then said `Done`.
A node now stays for such a file even without a copy, and a handover's readers also look among former members.

## Cost

While one or two of a message's readers stay, a leaver's hidden copy stays, until it expires. So does the rest of that group on its disk. A declined request that is kept so uses the requests' share of the disk.
A file that is kept so costs up to two questions in ten minutes. One that nobody may read goes only when all its former readers answer in one canvass. The wire has a new answer.

## Tests

`files::shifts`, and `files::shift_swarm`, which judges every erasure by the disks. [Eleven tests that demanded the early erasure were changed](../changed-tests.md#a-deletion-that-leaves-fewer-than-three-copies).

## The last to leave

With this fix, those who had left earlier could keep a deleted group long after its last member had erased it. They released that member's files without having heard of its leave, which then went with the group.
Now they compare ledgers first (`accounts::ask_whether_left`). The large file's case of `shifts::a_new_shift_keeps_the_files_that_it_was_handed_unasked…` failed before.
