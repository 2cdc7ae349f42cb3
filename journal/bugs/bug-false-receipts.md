# Two lying members can make a message saved that they do not hold

**No fix is possible.** Loss. Found by a developer.

## How it showed

Both give a receipt and keep nothing.

## Cause

A receipt is a member's word.

## What was tried

No proof of holding helps, since they can erase it a moment later. Asking for more receipts only asks for more liars. The sender's own copy stays, and still reaches everyone.

## Cost

None.

## Tests

`limits::known_issue_two_members_who_keep_nothing_cannot_make_a_message_saved`.

## Attempts to break it

None yet.
