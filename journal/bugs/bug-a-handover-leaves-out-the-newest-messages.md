# A handover leaves out the newest messages

**Open.** A2. Loss. Found by an outside test of the app.

## How it shows

What is sent or corrected between picking the hours and tapping Add never reaches the joiners. Pick the hours last.

## Likely cause

`useSharing` fixes the list when the hours are picked.

## Test

None.
