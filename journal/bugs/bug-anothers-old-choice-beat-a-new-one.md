# After a restore, a new name or time to keep lost to another member's older one

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

A restored node was told, out of reach, to keep messages for a day. After the heal everyone had the minute that another member had chosen before the restore, and messages went on being erased.

## Cause

[The last fix](bug-an-old-choice-beat-a-new-one.md) signs again only over the node's own choices.

## Fix

After a lost disk, a longer time to keep is signed again over anyone's that had not seen it.

**What is left:** a name, a shorter time and a choice of admins. The other member's may as well have been made later, and as a rule the ledger is the same either way. To sign all again was tried, and had old choices beat new ones.
Likewise, a message that is written on an old disk is kept for the time that its writer was shown, which may be for good, though a shorter one had been chosen since. To shorten it would erase what was written to last.

## Cost

A shorter time that another member chose later, out of that node's reach, has to be chosen again. Everyone is shown that it has changed.

## Tests

`early_updates::a_longer_time_to_keep_after_a_restore_is_not_beaten_by_another_members_earlier_choice`, and `early_updates::a_longer_time_to_keep_holds_too_if_the_last_answer_ends_the_doubt`.
What is left: `early_updates::known_issue_nor_is_a_name` and `early_updates::known_issue_a_message_that_is_written_on_an_old_disk_expires_as_was_chosen_since`.

## Attempts to break it

On real processes a tester ran the first case again, and the longer time held in 5 runs of 6 with three or four members. In a group of two it lost in 3 of 3.
By reading, the doubt had ended in the turn in which the last ledger came, before the choice was looked at.
With the mended code the longer time held in 6 runs of 6, two each with two, three and four members.

## How it ended

The ledger can't say which came first, but the members can. Each tells a node in doubt for how long it has had the name, the time and the admins. One that a member had before the user chose is signed over, and a time that it had before a draft was written holds for that draft. A time in the update itself was not possible, since what is signed can't gain a field, and it would compare two devices' clocks. It costs a byte in each reminder, and about 20 in an answer to a node in doubt. Its tests are now the same, made plain.
