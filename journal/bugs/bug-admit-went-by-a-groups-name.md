# `group admit` went by a group's name

**Fixed.** O1, O2, O18. Leak. Found by an outside test of the operator's tools.

A roster's new group of people who all had folders had no ID in `joins.csv`. The command took any group of that name, so people landed in someone's private one. After a rename it founded a second, with a member who had been removed for cause. If the founder's device had been replaced, no node founded it. The desk matched a roster's names in the same way.

| option | |
|---|---|
| Work out the ID beforehand | It is the hash of the founder's profile, so a replacement could not found it, and a founder with a lost disk would begin one group twice. |
| Write the ID back to the file | Copies of the file, and the offline register, never learn of it. |
| **Go by the founding** | It is signed, every summary carries it, and nobody can change it. Chosen. |

**Fix.** Such a group's nonce has a mark, the register keeps its founder, and the file names them. It is the group that they, or their replacement, founded with that mark and name. A retry key keeps one that was deleted from being founded again. A desk goes by its kit, and an officer's kit lists every group.

**What is left.** A founder who has lost their disk, or been replaced, and has not got the group back, can found it again.

**Tests.** `seating::a_rosters_new_group_is_founded_once_and_is_no_other_of_its_name`, the two after it, and `desk::a_desk_takes_no_namesake_for_a_rosters_group_and_leaves_no_seat_for_a_lost_phone`.

## What the fix broke

A desk whose user had founded the roster's groups by hand no longer seated phones in them, and the browser test of an officer's screen failed.
A group now also counts if the roster has the desk's user in it, and that node has founded just one under its name.

An outside test that compared the tools with those of 0.2.0 then found four more.

| how it showed | cause | case |
|---|---|---|
| Leak: after an upgrade a newcomer landed in a private group, and not in the roster's | The founder was guessed from the register's order, where 0.2.0 had gone by the roster's | `upgrades/admit_guesses_founder` |
| A desk left out a later kit's group that it was in, and a restored desk left out all | It knew only its own kit, and kits' groups had no mark | `tools/desk_leaves_own_group`, `tools/desk_restored`, `upgrades/restored_desk_seats_nobody` |
| No node took a `joins.csv` of 0.2.0 | It names no founder | `upgrades/joins_file_opens` |
| A second group was founded beside one made by hand | Only the desk looked for a namesake | `tools/admit_founds_a_second` |

**Fix.** `Known::meant` answers for both tools. Of the groups that began under the name, it takes the only one that fits what the list shows: its founder and the mark; or its people, of whom one has founded it and most have had a seat; or else the mark alone. Kits now mark their groups. Nothing is founded beside a namesake.
Taking any only group of that name was ruled out: on a node that has just a private one, that is O1.

**What is left.** A file with no ID, no people and no register beside it shows nothing of an unmarked group, so its user writes the ID. So it is with an organisation's file of 0.2.0.
Where a list has neither ID nor founder, a node that is not in the roster's group can take another that began under its name: one that a listed person made with most of the others, or for a desk's file another roster's.

## The third fix

H3: a group of 0.2.0 was refused if its founder had a new name, or a kit in between had not been admitted. A list now has the start of each ID beside the name, and the register keeps the first such list for good.
O2: `group admit` notes what it founds in `founded.csv`, beside the file, so a wiped or replaced founder does not found it again from there.

What is left can't be told from right use by the node alone. A replacement with a copy of the file looks like one whose owner never ran it, which must found the group. A private group of the same name, founder and people looks like the roster's, and to refuse both was the earlier regression.

The tests are the last in `seating`, and the case `tools/admit_after_upgrade_renamed`.

## The fourth fix

O1: a group that is made by hand now has a mark of its own, and no list of people is taken for it.
O2: a list says when it was made. A replacement founds its group unasked only if the device was lost by then, and the kit's `founded.csv` is beside the file. Otherwise it takes `--found`.

What is left, by reasoning. A private group of 0.2.0 has the very founding and members that a roster's would, so any rule takes both or neither, and to take neither fails `upgrades/admit_guesses_founder`.
A restored founder who has heard all whom it knows, with an old copy of the kit, has the disk and the file that it had before the first run. Only a question at every founding after any restore would tell.
The cases are `upgrades/admit_takes_an_old_private_group` and `tools/restored_founder_founds_again`.

## The fifth fix

O1 is fixed by taking neither. A list with no ID and no founder is taken only for a group that a kit or a mark shows to be a roster's, and only if all on it are in the node's organisation. Otherwise the command lists the groups that may be meant.
That costs one ID, written by hand, for each group of 0.1.0, each that 0.2.0's `group admit` founded, and a desk's file outside an organisation. To go by whether the desk shares a group with the node was ruled out: teams that work together do.
That refused the ordinary file of one's own desk, so the case of G1 could no longer judge. A desk's file now has the IDs of its kit's groups, and is taken for a group of the node's own kit if the two kits have one in common, which only one roster's kits do.

O2: a node whose store was made, copied or marked as restored after the list was made founds nothing without `--found`. That covers a replacement whose loss was dated early too. It compares two devices' clocks: a slow one at the node lets the old bug through.

An outside test of fixes pointed out that this rule was skipped if a spreadsheet had rewritten the list's time, or its clock was ahead. A time that can't be read, or is yet to come, now takes `--found` too (`tools/list_without_a_true_time_founds_again`). That costs a question if a list from a fast clock is run at once.
Once its time has passed, such a list is the same as one made after the restore (`tools/list_from_a_fast_clock_founds_again`, expected to fail). An empty time is still taken for a list of 0.2.0.

What is also left is a desk's old copy. It has no dated list, and every desk from a kit begins as a copy, so the same rule would have each desk ask before each group.

The tests are those two cases, and `seating::a_list_with_no_id_seats_nobody_in_another_teams_group`. The case `tools/desks_old_copy_founds_again` is expected to fail.

## The fix

Only `provision` gives a roster's group its ID, and nothing goes by a name: [the design](../groups-by-id.md). A desk founds nothing, and a founder that has lost data refuses by its card tag, with no clock.
