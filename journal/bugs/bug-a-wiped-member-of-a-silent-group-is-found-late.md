# A wiped member of a large group was found only after 12 s, when one other member was running

**Open.** Lateness. Found by the check of the promises.

## How it showed

In the profile `restore-large`, on seed 1101, in a group of 52 of whom 50 were paused. Its messages waited, and nothing else broke.

## Cause

By reading: a wiped node knows nobody, and has to be greeted. The one who runs has no news for it, and gets there only in its rounds.

## Fix

None has been tried.

## Cost

None.

## Tests

None shows it. In 38 simulated runs of that size it was found in time.

## Attempts to break it

None yet.
