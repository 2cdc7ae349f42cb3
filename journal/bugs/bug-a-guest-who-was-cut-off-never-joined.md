# A guest who was cut off just after its invitation never joined

**Fixed.** K74. Hang. Found by a simulated city, and traced by an outside test.

## How it showed

In `scenarios/cities/cut-off-guests.toml`, 53 of 300 guests knew nothing of their group after the heal.

## Cause

The guest acknowledged a hello, could not fetch the ledger, and forgot the group. The members had it as told, so each side waited for the other.

## Fix

`group/mesh/guests.rs`: only a guest's leaf shows that it knows. Until that comes it is greeted again after 8 s, and then after twice as long each time. A hello that a split swallows is owed, like any other. None of the 300 is left out with it.
A group with over 36 others is as it was, since there a member lacks the leaves of many who have joined.

By itself it left 24 readings of `short-air.toml` unshown on seed 2, and was held back. That seed failed with each change that moved its timing, and passes beside [the budget](../network-budget.md#the-second-attempt).

It costs up to eight hellos after each change of keys, for a guest who does not join. To greet a guest again when it echoes gained nothing.

## In a large group

An outside test of the fix showed the bug in a group of 38, in three of three runs on real processes. That is the case `seats/guest_of_a_large_group_is_cut_off`.
Simulated, the guest also stayed out on five of six seeds when its greeter went off during the split.

So the guest now notes a group that it gives up while the member who spoke of it is silent. It knocks at that member, and asks to be told again once it answers, as for a group for which it had no room.
The note is in memory, so a guest who also restarts still waits for the next message. A script of 41 nodes on one subnet never showed the bug, in 16 variants, so the case is its only test.

## Test

`collapses::guests_who_are_cut_off_just_after_their_invitations_join_once_the_split_heals`.
