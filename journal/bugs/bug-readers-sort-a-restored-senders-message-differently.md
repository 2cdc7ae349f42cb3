# Readers sort a restored sender's message differently

**Fixed.** R12. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

A later joiner shows it first in the conversation, and the others last.

## Cause

A draft keeps its clock when it is sealed, and each reader lifts that by what it happens to have.

## Fix

The sender works the clocks out when it seals, and puts them in the envelope. To date the body again would change its ID, and could use a key twice.

## Test

`order::a_joiner_gives_a_restored_senders_message_the_clocks_that_the_others_do`, and the case `clients/joiner_sorts_restored_senders_message_first`.
