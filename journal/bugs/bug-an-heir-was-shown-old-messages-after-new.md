# A replacement that was added first was shown old messages after new ones

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

A new device was added as anyone is, read a message, and was then confirmed as a replacement. What the same sender had written to the lost device followed as plain *shown*. Each also counted the heir as left out.

## Cause

A sender's chain begins anew for a key that it does not know to be an heir, so the two chains name nothing of each other.

## Fix

The inbox notes for which of its keys each sender's chain last began. What comes for an earlier key after that is *late*. An heir who can read a message is not counted as left out.

## Cost

One small row for each sender, in an organisation's groups.

## Tests

`replacements::a_replacement_that_was_added_first_is_told_that_what_it_inherits_is_late`.

## Attempts to break it

A tester added a second replacement before it was confirmed, restarted it, and in one run wiped the holders. The older messages of both earlier devices came as late. Where it was confirmed for each of two earlier devices in turn, a message to the second came as late although nothing newer had been shown.
