# A closed SOS rang on for someone who had its closing in another group

**Fixed.** I1132. Wrong answer. Found by an outside test.

## How it showed

The caller's phone died, and one of her two groups closed the call. A member of both was rung on, and read that nobody was responding.

## Cause

Each group's calls were judged by themselves.

## Fix

A closing in any of the user's own groups ends the call at that node. While any call is open, a look costs two more scans for each group.

## Test

`sos_callers::a_closing_in_one_group_ends_it_for_a_reader_of_two_though_the_caller_is_off`.
