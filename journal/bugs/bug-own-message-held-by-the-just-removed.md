# A restored sender was shown out of order, when its one holder had just been removed

**Fixed.** Wrong answer. Found by a developer, in random scenarios.

## How it showed

One of 3,000 scenarios around a lost disk broke `order`. It is `scenarios/regressions/holder-is-out-and-invited-again.toml`.

## Cause

The only holder of an earlier message said so in its answer. It had no seat just then, so the restored node did not fetch the message before it sealed the next. The holder was then invited again, and spread it.

## Fix

A node in doubt gets its own messages back from everyone whom it waits for, with a seat or without.

## Cost

Someone who was lately removed can hold such a node up for longer. They are named, and can be passed over.

## Tests

`doubts::a_restored_node_gets_its_own_messages_back_from_a_holder_who_has_just_been_removed`. The scenario now holds.

## Attempts to break it

A second reader found nothing, by reading only.
