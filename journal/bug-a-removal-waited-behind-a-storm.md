# After a storm of updates, a removal by someone who took part reached nobody for over a minute

**Open.** Lateness. Found by a tester of recent fixes.

## How it showed

On real processes, six members made 6,000 or 7,200 renames at once. One of them then removed another. 70 s later the others still listed that person, who read what they wrote, in 2 runs of 3. After 3,600 and 4,800 it took under 3 s.

## Cause

By reading: the others had the remover over its ration. That lets a removal pass, but not the renames that lead up to it.

## Fix

None has been tried. What leads up to a removal could get more ration, as it gets more room, but a flooder would get that too.

## Cost

None.

## Tests

`catch_up::known_issue_a_removal_by_someone_who_took_part_in_a_storm_spreads_in_ten_seconds`

## Attempts to break it

None yet.
