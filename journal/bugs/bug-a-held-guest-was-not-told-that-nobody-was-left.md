# A held guest was not told that nobody was left

**Fixed.** I110. Lateness. Found by a test that failed after unrelated changes.

## How it showed

The last two members left. Half a minute later, one of two guests who were waiting outside had not heard, and so could not let the two of them in.

## Cause

A leaver tells members, and there were none. The guests heard only by check-ins, whose peers are drawn by lot, so the test had passed by luck.

## Fix

A node whose ledger comes to have nobody standing tells the first few of those who wait.

## Test

`reunions::those_who_are_held_let_each_other_in_once_no_member_is_left`.
