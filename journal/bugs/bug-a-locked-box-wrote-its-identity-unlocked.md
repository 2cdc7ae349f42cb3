# A box with a passphrase file wrote its identity unlocked

**Fixed.** Security. I956. Found by an outside test of the operator's tools.

## How it showed

A kill just after *Finish* left an officer's key that opened with no passphrase.

## Cause

The set-up wrote it plain, and left the locking to the node's start.

## Fix

The set-up reads the passphrase file as it begins, and writes the identity locked.

## Cost

None.

## Test

`setup::a_box_with_a_passphrase_file_never_writes_its_identity_unlocked`.
