# Those who were out kept a ledger that nobody went by, and said untrue things of their updates

**Fixed.** Wrong answer. Found by a developer.

## How it showed

After a split in which each side had removed most of the other, one member was left. Three who were out never took its ledger, though they heard it. They called removals refused that it held, and one applied that it lacked.

## Cause

Their ledgers knew that member by another join, so they would listen only if it spoke under that one. It learns which by fetching a peer's ledger. But it fetches a ledger of those who are out only once, whoever has it, so only the first of them was spoken to rightly.
And it went on using that join towards one who had since gone over to a ledger that lacks it.

## Fix

A member remembers its join by the ledger's digest, and speaks to anyone who is out under the join of the ledger that their hello names.

## Cost

None.

## Tests

`out::everyone_who_is_out_by_one_ledger_hears_what_was_refused_and_not_only_the_first`. The run that showed it is `scenarios/regressions/those-who-are-out-keep-a-dead-ledger.toml`, which now keeps every promise.

## Attempts to break it

A second reader found nothing, by reading only.
