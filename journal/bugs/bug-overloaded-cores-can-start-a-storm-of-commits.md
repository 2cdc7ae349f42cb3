# Overloaded cores can start a storm of commits

**Open.** X3. Hang. Found by the check of the promises.

## How it shows

In one run of `storm`, 62 commits followed a heal, members agreed after 41 s, and 11 requests had no answer in 30 s.

## Likely cause

Not traced. By itself the same seed, 50917, held with 3 commits.

## Test

None.
