# A returner marks someone's last messages

**Open.** K61. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

What was written just before an honest member's removal does not ring for a member who was away. Wait a moment before you remove someone.

## Likely cause

A removal vouches only for what its author had been shown, and a returner has the removal first.

## Test

`marks::known_issue_a_returner_marks_no_message_that_was_written_just_before_its_senders_removal`.
