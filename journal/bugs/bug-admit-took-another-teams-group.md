# `group admit` took another team's group

**Fixed.** I490. Security. Found by an outside test of fixes. The fix of I444 had caused it.

## How it showed

Outside an organisation, Ana was a guest in another team's Boats, and not in her own team's. `group admit` with her team's later kit added the newcomer to the other team's group, where he read on.

## Cause

A list with no ID was trusted if the node and the newcomers were in one register. That says nothing of the group.

## Fix

The group's founder must be in that register too.

What is left is [I521](bug-a-desk-that-serves-two-teams-mixes-their-groups.md).

## Cost

A group whose founder is in no register needs its ID written in.

## Test

The case `readers/admit_takes_another_teams_group`.
