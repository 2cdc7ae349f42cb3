# A correction undid a call-off

**Fixed.** I1207. Wrong answer. Found by an outside test.

## How it showed

An admin called off "Enter the school at 14:00". Its sender had the correction open, or was cut off, and sent "14:30". Everyone then had a live order, which awaited their answer.

## Cause

A call-off, and its mark for those who were out, ended only the one version that it named.

## Fix

Both end every version of that order which a node knows: `versions::family`. The correction is still taken, and is shown as called off.

## Cost

Two more short scans for each look at a message's fate, and a lookup for each version. Only 256 replaced versions are looked at. A correction that is kept for longer than the call-off holds again once that has expired.

## Tests

`oversight::a_call_off_ends_a_correction_that_has_crossed_it_also_for_someone_who_was_out`, and `orders/open_correction_undoes_a_call_off`.
