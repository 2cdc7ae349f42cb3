# A replacement erased a person's answers

**Fixed.** G3. Wrong answer. Found by an outside test of lost devices.

## How it showed

Once a new device was confirmed, its person went from `unable` to `awaited`.

## Cause

The roll call looked under the new key alone.

## Fix

It falls back on the lost key's "unable", and on an acknowledgement that had arrived before the loss. A later one may be a thief's, so the replacement is asked. So it is if the sender has lost its own disk since.

## Test

`replacements::a_replacement_has_the_lost_devices_answers_but_no_acknowledgement_from_after_the_loss`
