# A shift that removes the old one at once misses an open SOS

**Partly fixed.** I760. Loss. Found by reading, while [the brief's loss](bug-a-quick-new-shift-never-got-the-brief.md) was mended.

## How it shows

A new shift removes all who have an open SOS before any has passed it on, and is never shown it. The same goes for the brief if only mail joins the two shifts.

## Cause

Someone who is out can seal nothing. It says the brief straight to a member, but no SOS, and mail has no form for that.

## Fix

An SOS goes the brief's way, as [hearsay](../passing-on.md#the-present-comes-with-the-join). So does the inviter's own copy, which the hasty removal has marked.
It is shown as unconfirmed and rings nobody, until a member responds. A former member passes on no call that a member who is up was sent, since that one knows whether it counts.

The price: a tampered device that was removed without cause can put up such a call. A removal for cause takes it down.

## What is left

Mail. No attempt was built. A former member would need an enclosure, and the heir's mail key, but is sent no leaves. In the test it does not even learn that it is out.
To seal it to the heir's identity instead would let a later thief read an expired brief off an old stick.

## Tests

`passed_briefs::a_hasty_shift_is_shown_an_open_sos`, and the two of `a_former_members_sos_…`. What is left: `passed_briefs::known_issue_a_new_shift_gets_the_brief_by_mail_from_someone_whom_it_has_removed`.
