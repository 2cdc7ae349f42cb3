# Two accused members acquitted each other

**Fixed.** I48. Leak. Found by an outside test of lost devices and admins.

## How it showed

Two people had been removed for cause on the other side of a split. Each let the other stay. A joiner and a wiped member were then not asked, and wrote to both.

## Cause

Any `Acquit` counted but one's own.

## Fix

None counts whose author is accused in the ledger, or has been removed for cause. Later members are then asked, at a tap each.

## Tests

The case `seats/accused_acquit_each_other`.
