# An update that its own starter had reversed was called already done

**Fixed.** Wrong answer. Found by playing the kept scenarios on other seeds.

## How it showed

In `a-later-joiner-and-its-guest-hold-what-nobody-takes` with seed 1001, node 8 asked to remove node 10, which waited. Its user then let node 10 in. The removal was refused as `already_done`, and node 10 had a seat.

## Cause

The user's later word rightly holds, but there was no reason of refusal that says so. Three places borrowed `already_done`, which says that the person is out (or, for a join, in).

## Fix

The reason `superseded`. Both judges demand that the same starter asked for the opposite in between.

## Tests

`missed_removals::a_removal_that_waits_does_not_undo_its_own_users_later_invitation`, two in `early_updates`, and the verdict's `order::a_removal_is_superseded_only_by_its_own_starters_later_invitation`.

## The three other kept scenarios that ended wrong

| scenario and seed | traced to |
|---|---|
| `swarm-107`, 1001 | K64. Node 3 removes two people while two others remove it. After 4 s of silence it says *refused*, and 1.3 s later the members take both removals |
| `witness-behind-a-former-member`, 1003 | After six of eight disks are restored at once, node 4's later messages are offered *ahead* to everyone, and stay so. That fits K58. Which disks lost the earlier message was not traced |
| `a-leftover-passes-an-old-message-behind-a-gap`, 1002, 1006, 1007 | The two messages that were followed in each reached their readers, but as *late*. In 1006 they were drafts in a backup that was restored twice. That fits K56. No user had gone on without a holder in the seconds that were read, so K56's wording may be too narrow |
