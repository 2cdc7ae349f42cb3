# A lone member never learns by mail that admins refuse its update

**Partly fixed.** N4, L6. Hang. Found by an outside test of the core with admins, organisations and mail.

## How it showed

A member who was cut off alone added someone while the others chose admins. By sticks its join stayed `applied`, and its later leave never arrived.

## Cause

A node gives way only to a peer who has been seen to refuse it for a while. A letter does not show when it was written, so mail drops nothing.

## Fix

An inventory now comes with the digests of the ledgers that its writer has read whole and refused. A reader whose ledger is still that one gives way, as over a link, unless a member whom the writer knows is in its reach and could vouch. See `group/mail/refusals.rs`.

## Cost

One more kind of enclosure.

## Tests

`sticks::a_lone_member_learns_by_mail_that_admins_refuse_its_join`.

## What the fix broke

L6. Found by an outside test of it. With his one colleague off, a member gave up a settled removal for cause. It ended `refused`, and held everywhere once she was back.
No removal is given up by mail now, so a member who really is alone with one still needs a link. A join that is given up while a colleague is off can still turn from refused into applied, as over a link.

The tests are `sticks::no_removal_is_given_up_by_mail_while_a_colleague_is_off`, and the known issue after it.

## Why the rest takes a person

Both tests run one story, so to agree either the member gives up the removal, which is L6, or the admins take it unasked. But with nobody to vouch for it, it is the very update that a tampered member could sign after hearing of the admins, on older heads. Any member could then remove anyone. That is reasoning.
What was run: once an admin removes that person too, the camps agree by mail, and the person is never back. See `sticks::a_lone_member_comes_to_agree_by_mail_once_an_admin_repeats_its_removal`.
