# Confirming a replacement took back its owner's acknowledgement

**Fixed.** I47. Wrong answer. Found by an outside test of lost devices and admins.

## How it showed

A wiped sender's roll call had an acknowledgement after the revocation, and awaited it once the replacement was confirmed.

## Cause

The fix of Z3 changed one of two copies of the rule for what a thief may have said.

## Fix

Both use `Heard::follows`.

## Tests

The case `losses/confirmation_takes_back_an_acknowledgement`.
