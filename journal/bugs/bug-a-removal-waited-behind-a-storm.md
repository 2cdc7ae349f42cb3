# After a storm of updates, a removal by someone who took part reached nobody for over a minute

**Fixed.** Lateness. Found by a tester of recent fixes.

## How it showed

On real processes, six members made 6,000 or 7,200 renames at once. One of them then removed another. 70 s later the others still listed that person, who read what they wrote, in 2 runs of 3. After 3,600 and 4,800 it took under 3 s.

## Cause

An update weighs more the more work it takes to check, and in a storm that is far more for others than for its author. So an author who kept to half of its ration by its own count was up to 5 MB over it by theirs, which takes hours to pay back.
They turned its updates away, those beside them then weighed more still, and the ledgers stayed apart. A removal passes a ration, but what leads up to it does not.

## Fix

That work is charged to the author only once the ledger is half full. Below that every node counts an update as its author does.

First, what leads up to a removal was lent a second ration. One removal of two then got through, and the ledgers stayed apart, so that was dropped.

## Cost

A member who makes costly updates on purpose is held back at about 20 MB of the ledger, and not at 4. It is full at 32.

## Tests

`catch_up::a_removal_by_someone_who_took_part_in_a_storm_spreads_in_ten_seconds`, which now also demands that all agree and blame nobody.

## Attempts to break it

A tester ran the first case again on real processes, once with 6,000 renames and twice with 7,200. The removal reached all in 1.8 to 6.6 s, and that person read nothing more. All agreed on the name, and nobody was blamed.
