# `group admit` went by a group's name

**Fixed.** O1, O2, O18. Leak. Found by an outside test of the operator's tools.

A roster's new group of people who all had folders had no ID in `joins.csv`. The command took any group of that name, so people landed in someone's private one. After a rename it founded a second, with a member who had been removed for cause. If the founder's device had been replaced, no node founded it. The desk matched a roster's names in the same way.

| option | |
|---|---|
| Work out the ID beforehand | It is the hash of the founder's profile, so a replacement could not found it, and a founder with a lost disk would begin one group twice. |
| Write the ID back to the file | Copies of the file, and the offline register, never learn of it. |
| **Go by the founding** | It is signed, every summary carries it, and nobody can change it. Chosen. |

**Fix.** Such a group's nonce has a mark, the register keeps its founder, and the file names them. It is the group that they, or their replacement, founded with that mark and name. A retry key keeps one that was deleted from being founded again. A desk goes by its kit, and an officer's kit lists every group.

**What is left.** Groups that earlier releases left without an ID have no mark, and go by founder and first name alone: another of that founder's with that name passes for it, on a node that is in only that one. A founder who has lost their disk, or been replaced, and has not got the group back, can found it again.

**Tests.** `seating::a_rosters_new_group_is_founded_once_and_is_no_other_of_its_name`, the two after it, and `desk::a_desk_takes_no_namesake_for_a_rosters_group_and_leaves_no_seat_for_a_lost_phone`.

## What the fix broke

A desk whose user had founded the roster's groups by hand no longer seated phones in them, and the browser test of an officer's screen failed.
A group now also counts if the roster has the desk's user in it, and that node has founded just one under its name.
