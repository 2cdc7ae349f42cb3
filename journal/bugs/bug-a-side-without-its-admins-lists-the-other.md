# In a schism, a side whose admins are gone listed members of the other as its own

**Partly fixed.** Wrong answer. Found by a developer, in random scenarios.

## How it showed

In 2 of 400 seeds of `churn --disks --admins --period 3`, a member said `schism`, and listed for good someone who goes by the other side's ledger.

## Cause

A node's only way to say that such a person was with the other side was to remove them. In a group with admins only they may, and this side has none who takes part.

## Fix

[No node removes them any more](bug-a-schism-removes-people-unasked.md), with admins or without. Every member who meets them is told that they are with the other side. They stay in the roster, which is true: they have a seat, and read what is written.
To end that seat takes an admin, as any removal does. If none is left, a member claims to be one, and after an hour can remove them.

Letting any member make that removal was rejected. Nobody else can check the grounds, and even with the person's signed word it would be a removal that no admin had made, which would stand if the sides came together.

**What is left.** The side still lists them until a user has claimed, waited and removed them. That is [the open bug](bug-a-side-lists-people-who-are-not-in-its-epoch.md) of any schism, with an hour added.

## Cost

That hour, in which the side can talk and change its keys.

## Tests

`camps::a_side_whose_admins_are_gone_names_the_members_of_the_other_and_a_claimant_removes_them`. It [replaces](../changed-tests.md#a-schism-no-longer-removes-anyone) a test that demanded a removal which nobody had asked for.

## Attempts to break it

A second reader found that it was called fixed although it still takes a tap, and changed that word.
