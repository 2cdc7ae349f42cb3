# An upgraded desk forgot its group

**Fixed.** I85. Wrong answer. Found by an outside test of fixes.

## How it showed

From a list that lacks its own row, a desk seated no phone in the group that it had founded from that list under 0.2.0.

## Cause

Since the fix of [I41](bug-a-desk-and-a-kit-founded-the-same-group.md) an enrolment of 0.2.0 counted only for a group that the desk may found, and from such a list it may found none.

## Fix

The desk's own row is not asked for where an enrolment of 0.2.0 has the group's ID. That release did not note whether a group was given by hand, so such a namesake counts too, as it does with a whole roster.

## Tests

The case `upgrades/upgraded_desk_forgets_its_group`.
