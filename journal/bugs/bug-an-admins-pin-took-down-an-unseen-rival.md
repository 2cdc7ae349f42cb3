# An admin's pin took down a rival that its author had not seen

**Fixed.** I900. Lost data. Found by [a swarm's new seeds](../passing-on.md#on-new-seeds).

## How it showed

An admin pinned just after a heal. The other camp's brief went from every member, though nobody had replaced it.

## Cause

The ledger had come before that pin's text, and the new `Brief` kept only the rivals that could be shown.

## Fix

It also keeps the hashes that the ledger names and whose words are not here, last, so that they go first when the list is full. They have no say in whether a brief is all a thief's.

## Cost

The hash of an expired pin stays in the list, and shows nothing. An admin who pins before the brief has reached them leaves it beside their own, as in a group without admins.

## Tests

`admins_brief::an_admins_pin_takes_down_no_rival_that_its_author_has_not_seen`.
