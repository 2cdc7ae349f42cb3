# One letter was a passphrase

**Fixed.** Security. I957. Found by a review of the guards.

## How it showed

The organisation's key, a box's file and a phone's backup took any passphrase that was not empty. Only the set-up's form asked for more.

## Cause

Each of three places had its own test, for emptiness.

## Fix

One function asks for eight characters, in the set-up, the app's backup, and whatever is typed at a terminal. A passphrase file is still taken as it is, since a device may be locked with it already.

## Cost

A program that gives the API a shorter one is refused.

## Test

`setup::a_short_passphrase_makes_no_organisation`, and the Android test in `web/tests/backup.test.js`.
