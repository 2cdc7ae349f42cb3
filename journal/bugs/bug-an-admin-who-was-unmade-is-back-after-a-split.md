# An admin who was unmade is back after a split

**Open.** P7. Security. Found by an outside test of the phones and the app.

## How it shows

The later choice of admins wins whole, with no question. Look over the admins after a heal.

## Likely cause

`Setting::Admins` is one value, whose last writer wins.

## Test

None.
