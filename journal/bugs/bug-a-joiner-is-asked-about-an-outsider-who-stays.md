# A later joiner is asked about an outsider whom all have let stay

**Fixed.** I424. Found by an outside test of fixes.

## How it showed

A device that had added an outsider was revoked, with a generous `--since`. The one colleague in the group was asked about him, and let him stay. The replacement and a later joiner were each asked again, and their messages waited.

## Cause

Since 077814ae, a member who came after a loss doubts an outsider whom the lost key seated, unless a record dates that (`presumed` in `ledger/reckoning.rs`). A member's answer is not in the ledger, so no joiner can know of it.

## Why it is open

No fix was built. Three were weighed.

- Undoing that commit lets a thief's own device, seated together with a member, read on unasked. That is a leak, and this costs a tap.
- Doubting only at a member whom the lost key itself seated would trust any other inviter to have answered. But an inviter's join does not say so.
- Recording the answer would be sound. It takes a new kind of update, and so a change to the wire and the disk.

## Tests

The case `losses/joiner_is_asked_about_an_outsider_who_stays`, which is expected to fail.

## Since questions are shared

The third was built: the answer is a `LetStay`. [The design](../shared-questions.md) has the rest. The case is right.
