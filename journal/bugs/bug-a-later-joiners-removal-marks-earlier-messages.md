# A later joiner's removal marks earlier messages

**Fixed.** S3. Wrong answer. Found by an outside test of the core under stress.

## How it showed

For a member who was off or wiped, what the removed person wrote before the remover joined is marked, and their withdrawals don't count. Have an older member remove them.

## Cause

`ledger/book/marks.rs` goes by what the removal had seen, and its author saw nothing from before its own join.

## Fix

No removal outweighs a member's word on a message that its author could not read.

## Cost

A thief who writes to a member who has not heard, under an epoch that lists none of its removers, is unmarked for all.

## Test

`marks::a_later_joiners_removal_marks_nothing_from_before_its_join`, and the case `seats/later_remover_marks_history`.
