# A handover quoted what its sharer had marked

**Fixed.** I70. Wrong answer. Found by an outside test of fixes.

## How it showed

A member took a thief's messages in good faith, marked them after the heal, and still handed them over. The relief's map had the thief's marker and lacked a hazard. The marker was a regression of [the rule for last words](../present.md#what-was-written-just-before-going), with [that for a lost device's markers](bug-a-lost-devices-markers-miss-joiners.md).

## Cause

`Node::quote` read the mark off a message's first event, which never changes.

## Fix

It also asks `afterwords::counts`, as an undoing does. So does passing on a handover, which no test covers.

## Tests

The case `losses/handover_quotes_what_was_marked`.
