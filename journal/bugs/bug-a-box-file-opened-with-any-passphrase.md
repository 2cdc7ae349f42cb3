# A swapped box file opened with any passphrase

**Fixed.** Security. I954. Found by an outside test of the operator's tools.

## How it showed

Another organisation's file, with its first line unlocked, took the officer's real passphrase, and made the box that organisation's.

## Cause

`Parcel::unlock` took a plain identity, which asks for no passphrase.

## Fix

It refuses one. The other readers of an identity take a plain one on purpose: it is their user's own file.

## Cost

None.

## Test

`setup::a_boxs_file_whose_first_line_is_not_locked_is_refused`.
