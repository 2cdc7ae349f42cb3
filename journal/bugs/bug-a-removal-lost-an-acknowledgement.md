# An ordinary removal lost an acknowledgement

**Fixed.** C8. Wrong answer. Found by an outside test of the clients.

## How it showed

A member acknowledged while the order's sender was off, and was removed without cause. The sender never took it.

## Cause

Answers counted only from members and leavers.

## Fix

They count from anyone who is out without cause, and a deleted group stays for them. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::an_acknowledgement_arrives_after_its_givers_removal_unless_that_was_for_cause`
