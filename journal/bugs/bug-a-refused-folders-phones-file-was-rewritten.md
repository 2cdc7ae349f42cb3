# A refused folder's phones file was rewritten

**Fixed.** Wrong answer. Found by reading the code.

## How it showed

A node refused a folder of another disk format, which it is to leave untouched, but had sealed the key in its `phones.json`.

## Cause

The fix of K46 sealed that key as the file was read, before the store was opened.

## Fix

It is sealed once the store is open. A copied file that has pairings is still rewritten first, to unpair them.

## Tests

The case `upgrades/refused_folder_keeps_its_phones`.
