# The log forgot who did not answer

**Fixed.** C11. Wrong answer. Found by an outside test of the clients.

## How it showed

When two members left, "unable" and "no answer yet" went from an order's line, and its tally from 1 of 3 to 1 of 1.

## Cause

The roll call had only present members, and those who were named.

## Fix

It goes by the order's roster. Those who left in silence are in a new list, `gone`. They were first put in `awaited`, but the upgrade test showed that this changed what a released folder answers, and a client may wait for that list to be empty.

## Test

`latest_answers::a_roll_call_keeps_those_who_have_left`
