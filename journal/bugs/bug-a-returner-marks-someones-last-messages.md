# A returner marks someone's last messages

**Fixed.** K61. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it showed

What was written just before an honest member's removal does not ring for a member who was away. Wait a moment before you remove someone.

## Cause

A removal vouches only for what its author had been shown, and a returner has the removal first.

## Fix

Unless the removal was for cause, [a member's word](../present.md#what-was-written-just-before-going) that a message came in time takes the mark off.

## Test

`marks::a_returner_marks_no_message_that_was_written_just_before_its_senders_removal`.
