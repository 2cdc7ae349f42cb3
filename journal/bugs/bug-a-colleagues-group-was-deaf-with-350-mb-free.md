# With 350 MB free, a colleague's group got no SOS

**Open.** Silent alarm. I1009. Found by an outside test.

## How it showed

Messages are said to stop at 128 MB. None arrived in a group in which the user had only read.

## Cause

The last 256 MB were kept from all untouched groups. Such a group also fell among the strangers' when its inviter went off shift.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. They are kept from requests. A group leaves the colleagues' room only if its inviter is revoked, or removed for cause.

## Cost

A colleague's group can fill the disk as far as an accepted one can.

## Test

`consent::a_colleagues_group_gets_messages_for_as_long_as_an_accepted_one`. The case `consent/colleagues_group_is_deaf_with_350_mb_free`.
