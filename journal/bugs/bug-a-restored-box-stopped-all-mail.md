# A restored box stopped all mail

**Fixed.** I420. Found by an outside test of fixes.

## How it showed

An organisation's box was put back from a copy, with no colleague in reach. Every visit of two outsiders ended in "out of reach", and the box took nothing, for good. A colleague who came first could leave nothing either.

## Cause

[The fix of I343](bug-a-restored-node-served-a-revoked-device.md) left every `Get` unanswered while the box doubted the visitor. A visit reads before it writes, and an outsider never ends the doubt.

## Fix

The box notes the last bundle of its old disk, in a new row. It withholds only those up to there, by leaving them out of the listing, so the visit goes on.
A known colleague is shown none of them. Anyone else is shown those that strangers left: a thief can hide its certificate, so a colleague's bundle is not given on the visitor's word.
Such a listing has another card tag. A visitor therefore reads from the start once it is shown more, and its cursor skips nothing.

## Cost

An outsider gets a colleague's old mail only once the box has heard any colleague, such as its sender.
Until then a revoked device can get what is left after the restore, if no colleague who knows has been there. If the box does not know it for a colleague, it can also get what outsiders had left before.
A visitor lists the bag once more, and may fetch some bundles twice.

## Tests

In `revocations`: `a_restored_box_carries_outsiders_mail_both_old_and_new` and `a_restored_box_lets_its_first_visitor_finish_and_gives_it_the_old_once_another_is_heard`. The case `mail/restored_box_stops_outsiders_mail`.
