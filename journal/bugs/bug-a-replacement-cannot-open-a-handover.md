# A replacement can't open its lost device's handover

**Partly fixed.** N8. Loss. Found by an outside test of the core with admins, organisations and mail.

## How it showed

It is shown the message, and its quotes are refused with `not_handed_over`.

## Cause

The key is wrapped for the lost identity, and no other member may open it.

## Fix

The key is wrapped for the sharer too. Its node, or that of another whom the handover was for, wraps it for the replacement, in a message with no text.

If all of those have left, no member can open it, and the app says to have the hours shared again. Wrapping it for every member would let any earlier joiner read what was never shared with them.

## Cost

81 bytes for each handover, and one message for each replacement. A thief of the sharer's disk can open it. A sharer has no key to one from before this release.

## Tests

The case `heirs/replacement_cannot_open_a_handover`. What is left: `heirs/handover_of_a_sharer_who_left`.
