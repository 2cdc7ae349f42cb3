# A new shift lacked the brief if the old one switched off

**Partly fixed:** see [what is left](bug-three-gaps-in-passing-on.md). I870. Loss. Found by [a trial](../trying-orders.md).

## How it showed

A relief removed the old shift as soon as it was in, and that stopped within 0.6 s. There was no brief until one of them started again.

## Cause

The first guess was a holder's turn, but an inviter waits for none. Its copy is a message, and a joiner can act as soon as it has the ledger, some round trips before it has a key or any message.

## Fix

[The present comes with the join](../passing-on.md#the-present-comes-with-the-join).

## Tests

`passed_briefs::a_new_shift_has_the_brief_although_the_old_one_switches_off_at_once`, whose 16 cases all failed before, and `present_swarm::every_shift_has_the_brief_and_an_open_sos_although_the_last_is_gone_at_once`.
