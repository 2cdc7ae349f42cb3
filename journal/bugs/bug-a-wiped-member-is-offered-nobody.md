# A member who was wiped after a theft is not offered its victims, nor some replacements

**Open.** Other. Found by a tester of the operator's tools.

## How it showed

The thief had left the group, or a member had removed the device before the officer revoked it. A member who was wiped since could not confirm the replacement. In one random run no member was offered three victims.

## Cause

Only the diary says whether a removal came before the loss or after, and a wipe loses it.

## Fix

None was tried. The ledger has no times, so going by it alone would offer whomever the lost device had rightly removed, and the history to anyone who was rightly removed and then reports a loss.
A cure needs witnesses to name those people in their record. Until then another member has to do it, or they are invited as newcomers.

## Cost

None.

## Tests

`rulings::known_issue_a_member_who_was_wiped_since_is_offered_a_thiefs_victims`.

## Attempts to break it

None yet.

## Since losses are dated in the ledger

A wiped member reads the date from the record. `rulings::a_member_who_was_wiped_since_is_offered_a_thiefs_victims` is a plain test. [The design](../dated-losses.md).
