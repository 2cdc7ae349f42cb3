# A returner who had deleted the group gets no brief

**Fixed.** R16. Loss. Found by an outside check of a record of requests under faults.

## How it showed

Someone who deleted a group and is invited again never gets its brief. Pin it again.

## Cause

`messages/bygones.rs` passes over the old pin, and nobody sends a copy, since its epoch lists the returner.

## Fix

Each seat is owed the brief anew. What a deleted message ended also stays ended.

## Test

`present::a_returner_who_had_deleted_the_group_gets_the_brief`, and the case `seats/returner_who_deleted_gets_no_brief`.
