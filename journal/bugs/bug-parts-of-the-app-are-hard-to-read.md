# Parts of the app are hard to read

**Open.** A25. Wrong answer. Found by an outside test of the app.

## How it shows

The map's zoom buttons vanish in dark mode, pins can crowd out the messages, and a long screenshot is shrunk too far.

## Likely cause

Its styles, and the bound on a photo's longer side.

## Test

None.
