# A returner who had deleted the group gets no brief

**Open.** R16. Loss. Found by an outside check of a record of requests under faults.

## How it shows

Someone who deleted a group and is invited again never gets its brief. Pin it again.

## Likely cause

`messages/bygones.rs` passes over the old pin, and nobody sends a copy, since its epoch lists the returner.

## Test

The case `seats/returner_who_deleted_gets_no_brief`.
