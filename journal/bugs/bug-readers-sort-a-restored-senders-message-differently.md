# Readers sort a restored sender's message differently

**Open.** R12. Wrong answer. Found by an outside check of a record of requests under faults.

## How it shows

A later joiner shows it first in the conversation, and the others last.

## Likely cause

A draft keeps its clock when it is sealed, and each reader lifts that by what it happens to have.

## Test

The case `clients/joiner_sorts_restored_senders_message_first`.
