# A message never came from someone whose join was overturned in the only ledger that named them

**Fixed.** Loss. Found by a developer, in random scenarios.

## How it showed

In 1 of 60 seeds of `churn --split --period 8`, three messages never reached someone whom their epoch listed, although their sender held them and was in reach.

## Cause

A node fetches messages only from people whom it knows, and comes to know them from a ledger that it refuses. It left out those whose joins were overturned there. A sender who was out had taken the removal that overturned its own join, and no other ledger in reach named it.

## Fix

Everyone whom a join of that ledger names becomes known. Each such join counted in its own past, so this gives a thief nothing that its private branch did not.

## Cost

None.

## Tests

`out::a_message_comes_from_someone_whose_join_is_overturned_in_the_only_ledger_that_names_them`.

## Attempts to break it

A second reader found nothing, by reading only. Those who become known so are bounded as before.
