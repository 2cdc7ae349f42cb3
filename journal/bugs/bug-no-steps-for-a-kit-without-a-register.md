# The guide had no steps for a kit without a register

**Fixed.** I493. Other. Found by an outside test of the operator's tools.

## How it showed

Outside an organisation, `provision --earlier` refuses a kit of 0.1.0, which has no register. Nothing said what to do then.

## Fix

The guide's steps for an upgrade say it. The refusal is right, so no code has changed.

## Test

None, since only a sentence was missing.
