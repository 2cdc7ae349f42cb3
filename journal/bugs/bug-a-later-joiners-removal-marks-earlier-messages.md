# A later joiner's removal marks earlier messages

**Open.** S3. Wrong answer. Found by an outside test of the core under stress.

## How it shows

For a member who was off or wiped, what the removed person wrote before the remover joined is marked, and their withdrawals don't count. Have an older member remove them.

## Likely cause

`ledger/book/marks.rs` goes by what the removal had seen, and its author saw nothing from before its own join.

## Test

The case `seats/later_remover_marks_history`.
