# A handed-over message could not be forwarded

**Partly fixed.** I161. Wrong answer. Found by reading the code.

## How it showed

`forward` called a message of a handover unknown.

## Cause

It looked only in the log.

## Fix

It looks in the handovers too, and refuses a quote that is outdated.

## Cost

The app has no button for it: there, only a conversation's own messages are forwarded.

## Tests

The case `heirs/handed_message_is_not_forwarded`. The case `heirs/app_cannot_forward_a_handed_message` shows what is left, and is expected to fail.
