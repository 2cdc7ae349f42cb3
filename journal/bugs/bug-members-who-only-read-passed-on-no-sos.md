# Members who only read passed on no SOS and no brief

**Open.** Silent alarm. I1008. Found by an outside test.

## How it showed

A joiner shared an epoch with two members who had both, and got neither.

## Cause

Passing on took a touched group, since to write would accept a request.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. It takes a group that is the user's. A returner who invites someone accepts the new seat by that.

## Cost

None.

## Test

`consent::members_who_only_read_pass_an_sos_on_to_a_joiner`. The case `consent/members_who_only_read_pass_on_no_sos`.
