# What a sleeper reads at a box grows with the square of the group

**Partly fixed.** Hang. i573. found by a stress test.

Each of 70 sleepers sends five bytes. The last fetches up to 5 MB, and its own message waits 9 to 16 s at a gate's rate.

## Cause

Each writer left the whole ledger for all whose inventory it lacked, and each reader fetched every copy. And each letter has 81 bytes of slot for each member, all of which each reader fetched.

## Fix

See [the journal](../bounds.md#a-box-for-a-large-group). Each writer's inventory and covers still cost some bytes for each member.

## Test

`crowds::a_sleeper_fetches_neither_a_ledger_nor_others_slots_from_each_writer`, and `crowds::known_issue_a_message_at_a_box_costs_a_sleeper_the_same_in_a_group_of_any_size`.
