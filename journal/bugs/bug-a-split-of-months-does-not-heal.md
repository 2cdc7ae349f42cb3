# A split does not heal if one side has made more updates than a ledger holds

**Open.** Hang. Found by a reader of the documents.

## How it showed

The documents said that a member is `stranded` after a split of some 60,000 updates, and no test showed that. In the simulator one member of three made one update, and the other two renamed the group every few seconds.

After 50,000 and 60,000 updates it healed, though late. After 65,000, 80,000 and 100,000 it did not, and the last was watched for ten minutes. The one member stayed in its own epoch, with the standing `member` and a full ledger.
Messages crossed both ways. Once it had left, been removed and been invited again, all agreed within ten seconds.

## Cause

Its own update lies beside all of the other side's, so no summary of theirs covers it, and it can fold none of them away. It stops taking them at the [bound of a ledger](../../crates/tidewater-hostile/README.md#bounds), 48 MB.
A member who was merely off folds as it goes, and got back after 100,000.

## Fix

None has been tried. A greater bound only puts it off, and gives every peer more memory to fill. The two branches would have to be merged a stretch at a time.

## Cost

None.

## Tests

`past::known_issue_a_split_of_seventy_thousand_updates_heals`, which takes a minute or two.

## Attempts to break it

None yet.
