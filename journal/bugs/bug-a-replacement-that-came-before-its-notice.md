# A replacement that is added before an officer is told gets its history late

**Open.** W7. Wrong answer. Found by an outside test of the operator's tools and the disk.

## How it showed

A member added the new device by its card, and wrote. An officer enrolled it as a replacement later. The member's earlier messages came as `late`.

## Cause

It had shown that sender's newer message already.

## Fix

None is possible. Until the officer signs, every node has the same bytes as for any newcomer, who is owed the new message at once and the old ones never. So the new one is shown first. What is left is to mark the old ones `late`, as is done, or to withhold them.

## Cost

None.

## Tests

The case `losses/replacement_added_before_the_officer_is_told`.
