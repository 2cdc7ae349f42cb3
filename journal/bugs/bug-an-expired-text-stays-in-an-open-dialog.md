# An expired text stays in an open dialog

**Open.** P8. Wrong answer. Found by an outside test of the phones and the app.

## How it shows

That is "Correct" or "Forward". Close it.

## Likely cause

Those dialogs don't watch for expiry.

## Test

None.
