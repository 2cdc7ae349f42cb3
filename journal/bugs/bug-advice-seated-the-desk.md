# The advice for `--at-desk` seated the desk in a group

**Fixed.** I442. Security. Found by an outside test of fixes.

`provision` said to give `--at-desk` for each group in `desk list`, which also shows groups that the desk has not founded. Nobody then founded the group, `group admit` advised `--found` at the desk, and the desk read it. This came with the fix of I82.

The advice now leaves out groups that are marked "(a member has to add them)". `group admit` says before and after `--found` that the desk reads the group.

Tests: the case `readers/advice_seats_the_desk`.
