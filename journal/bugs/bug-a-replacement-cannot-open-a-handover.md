# A replacement can't open its lost device's handover

**Open.** N8. Loss. Found by an outside test of the core with admins, organisations and mail.

## How it showed

It is shown the message, and its quotes are refused with `not_handed_over`.

## Cause

The key is wrapped for the lost identity, and no other member may open it.

## Fix

None has been tried. The sharer would have to be asked to share it again.

## Cost

None.

## Tests

The case `heirs/replacement_cannot_open_a_handover`.
