# A new device whose first start had failed was taken for a wiped one for good

**Fixed.** Hang. Found by a reviewer who was trying to break another fix.

## How it showed

A first start wrote its identity, and could not write its store. From the next start on, the device waited for every member, or for a tap, in each group that it joined.

## Cause

[An identity that is older than its store](bug-lost-life-passed-for-a-newcomer.md) is the sign of a lost disk, and a first start makes the two in that order.

## Fix

A new identity is called `identity.new` until its store has been synced. A later start takes it up under that name, as new.

## Cost

One more sync in the first start.

## Tests

`lost_disks::a_device_whose_first_start_failed_is_still_a_new_one` failed before, and passes. Of 60 kills in a first start, 24 fell between the two steps. After each the node started, and set nothing aside.

## Attempts to break it

A tester killed a first start, or gave it a full disk, at 73 of its syncs, writes and renames. Each time the next start gave a new device, in no doubt and with nothing set aside. Another identity that is restored between the store and the renaming is refused at the start, as not the folder's own.
