# A wiped member of a large group listed shelves for ever, and fetched nothing

**Fixed.** Hang. Found by a developer.

## How it showed

In `relay-finds-a-wiped-outpost.toml`, wiped members of a group of 119 never got their messages back, and never sent.

## Cause

Such a node asked every holder of its own earlier messages at once. The asker has room for 48, so each new pull displaced the one that was under way.

## Fix

It asks four at a time.

## Cost

None.

## Tests

`doubts::a_wiped_member_of_a_large_group_gets_its_own_messages_back_though_everyone_holds_them`, which fails with the limit taken out. The scenario now holds.

## Attempts to break it

A second reader found nothing, by reading only.
