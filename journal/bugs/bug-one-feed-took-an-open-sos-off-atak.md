# One feed took an open SOS off ATAK

**Fixed.** Wrong answer. I963. Found by an outside test of the clients.

## How it showed

With two feeds, deleting the group of one took a call off the map that the other's group had open.

## Cause

An SOS has one ID in all groups, as a member has, and only members got a suffix for each feed.

## Fix

Whatever another group may have gets the suffix.

## Cost

Two feeds show one call twice, in the same place.

## Test

The case `atak/two_feeds_take_an_open_sos_off_atak`.
