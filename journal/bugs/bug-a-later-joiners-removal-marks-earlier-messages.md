# A later joiner's removal marks earlier messages

**Fixed.** S3. Wrong answer. Found by an outside test of the core under stress.

## How it showed

For a member who was off or wiped, what the removed person wrote before the remover joined is marked, and their withdrawals don't count. Have an older member remove them.

## Cause

`ledger/book/marks.rs` goes by what the removal had seen, and its author saw nothing from before its own join.

## Fix

A removal without cause no longer outweighs a member's word.

## What failed

The same for a removal for cause whose author could not read the message. A thief who was cut off with one member was then [unmarked for all](bug-what-the-rule-for-new-seats-broke.md), so it was taken back.

## The rest

[A member who had it judges it again](../present.md#what-was-written-just-before-going), by the removal's date. For cause, that is the loss or the remover's join.
`marks::a_later_joiners_removal_for_cause_marks_nothing_from_before_its_join` was the known issue.
