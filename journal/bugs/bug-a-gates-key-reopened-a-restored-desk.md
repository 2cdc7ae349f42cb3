# A gate's key reopened a restored desk

**Fixed.** I55. Security. Found by an outside test of the operator's tools.

## How it showed

After `gate open` with the boxes' old key, a copy of a desk handed out the retired authority.

## Cause

Any key lifted the bar on a copy.

## Fix

Only a desk's key does.

## Cost

None.

## Tests

The case `restores/old_gate_key_reopens_a_restored_desk`.
