# A handed-over message could not be forwarded

**Fixed.** I161. Wrong answer. Found by reading the code.

## How it showed

`forward` called a message of a handover unknown.

## Cause

It looked only in the log.

## Fix

It looks in the handovers too, and refuses a quote that is outdated.

The app had no button for it. Each quote that still holds now has one.

## Cost

None.

## Tests

The cases `heirs/handed_message_is_not_forwarded` and `heirs/app_cannot_forward_a_handed_message`, and `web/tests/handover.test.js`.
