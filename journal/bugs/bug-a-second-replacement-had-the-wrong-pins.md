# A second replacement, or one that was wiped after a summary, had the wrong orders pinned

**Fixed.** Wrong answer. Found by a tester of the fix for roll calls.

## How it showed

On real processes, the order that named the lost device had no pin, and that device's own order had one.

## Cause

[The app was told](bug-a-roll-call-left-out-a-replacement.md) only of the last device, and only from an update that was still in memory.

## Fix

With its first ledger a node is given `replaced` for each of its forebears, which a summary keeps too. It names the officer who enrolled this device, and its inviter.

## Cost

None.

## Tests

`replacements::a_second_replacement_is_told_of_both_devices_before_it`

## Attempts to break it

Two testers broke it with a second replacement that [was added before it was confirmed](bug-a-replacement-that-was-added-first-had-the-wrong-pins.md), which is fixed. One that was wiped, and a third, held.
