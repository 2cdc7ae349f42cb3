# A wiped member of a large group was found only after 12 s, when one other member was running

**Fixed.** Lateness. Found by the check of the promises.

## How it showed

In the profile `restore-large`, on seed 1101, in a group of 52 of whom 50 were paused. Its messages waited, and nothing else broke.

## Cause

By reading: a wiped node knows nobody, and has to be greeted. The one who runs has no news for it, and gets there only in its rounds.

## Fix

A member who hears hardly anyone now [sweeps the whole group](../network-finding.md), with news or without.

## Cost

Up to 42 soundings a second for ten minutes, and then three.

## Tests

`ten_seconds::a_wiped_member_of_52_is_found_by_the_only_other_who_runs`. In a group of 60, 32 runs took at most 4 s. The simulator never showed the bug on the first layer, in 38 runs, and the profile has not been run again.

## Attempts to break it

None yet.
