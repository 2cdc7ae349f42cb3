# An acknowledgement was confirmed and never sent

**Fixed.** R8. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

After an "unable", an acknowledgement waited, and became `unsent` in a copied folder. Another tap changed nothing.

## Cause

The row was written when the draft was accepted, so the second tap was no news.

## Fix

The row is owed whatever becomes of its message, and every tap dates it anew. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::an_acknowledgement_arrives_though_its_message_was_found_in_a_copied_folder`
