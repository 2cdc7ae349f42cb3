# A handover reordered a wiped sender's messages

**Fixed.** I1200. Wrong answer. Found by an outside test.

## How it showed

Ana wrote "The bridge is OPEN", lost her disk, went on without the member who had that, and wrote "The bridge is CLOSED". Every member had the two in order. A relief's quotes, export and `tidewater shared` ended with OPEN.

## Cause

A handover was sorted by the bare logical clock, which starts again after a lost disk: as it was gathered, as it was read, and for those who had been held.

## Fix

All three use `quotes::sort_as_sent`, the rule of the app's timeline. A quote also has the clocks of its envelope, as its first readers had.

## Cost

A map with an entry for each quote, while they are sorted. The order within a handover of an earlier release stays as it was sealed, but for exports and logs.

## Tests

`losses/handover_reorders_a_wiped_senders_messages` fails on 0.4.0. The handover for those who were held, and the envelope's clocks, have no test of their own.
