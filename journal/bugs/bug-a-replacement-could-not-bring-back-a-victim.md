# A replacement could not bring back its thief's victim

**Fixed.** Hang. Found in the story of a seed of `office_swarm::`, whose judge did not ask for it.

## How it showed

The replacement was the only admin, and was offered the victim. Each tap succeeded, and gave no seat.

## Cause

It had begun at a summary, so the victim's card was only in the ledger's past. Whoever had no card was skipped.

## Fix

The card is looked for in the past, and the tap is refused if it is not there.

## Tests

`office_swarm::` now demands that all honest people end as members.
