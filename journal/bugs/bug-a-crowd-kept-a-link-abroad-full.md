# A crowd that was answered at home kept a link abroad full

**Fixed.** I151, a part of K1. Loss: saved messages were not shown. Found by drawn field networks.

## How it showed

Field 63000112 left 7,410 readings unshown, where 0.2.0 left none. Its thinnest link was offered two to six times what it carries, for two minutes.

## Cause

Each member of a place drew its own turns at the backlog abroad, and each turn fetched a page. The full queue passed for the route, since losses were counted over all ways. Answers from home restored the budget for tries.

## Fix

In a large group a place of over eight leaves backlog to its head. Each way abroad counts its own losses (`net/ways/spill.rs`). In a known jam a crowd shares few guesses (`guesses.rs`).
[The journal](../network-one-way.md) has each gain, and the cost.

## Tests

`collapses::a_crowd_that_is_answered_at_home_does_not_keep_a_link_abroad_full`, and those in the two files.
