# Early writes used up the wait for the box

**Partly fixed.** L1. Security. Found by an outside test of the fixes to mail, copies and answers.

## How it showed

A sleeper in six groups had messages to leave in five, and its last visit had been cut short. On a round trip of 300 ms it sealed in the sixth 4 s after waking, and read that group's removal at 6.7 s. The removed member read the message.

## Cause

[The fix of Q3](bug-visits-that-never-got-to-write.md) wrote for some groups before it read for the rest, while the 4 s ran on. Those were for all groups together, so with twenty the reading alone outlasted them, also before that fix.

## Fix

Q3's fix is taken back: nothing is handed in until every group has been read for, which `Visit::go_on` asserts. The 4 s begin anew with each group, in `Visitor::poll`.

To stop the clock while writing, or to read first where a message waits, would still hand in mail before a revocation in another group's had been read.

## Cost

Q3 is open again. After a sleep, messages wait a round trip for each group, and a carrier that is slow on purpose can make that 4 s for each.

## What is left

The wait still ends if one group's mail takes over 4 s, or a flood could keep a node from sending. It is 4 s in all once a message has waited through a wake, or short wakes would send nothing even to members in reach. Neither came with Q3's fix.

## Tests

`wakes::nothing_is_sealed_before_the_box_has_been_read_for_every_group`, `wakes::nothing_is_handed_in_before_the_box_has_been_read_for_every_group`, and the case `mail/early_write_uses_up_the_wait`.
For what is left, `wakes::known_issue_a_message_that_has_waited_through_a_wake_still_waits_for_all_of_the_box`.
