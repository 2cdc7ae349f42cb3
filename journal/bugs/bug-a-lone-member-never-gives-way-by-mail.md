# A lone member never learns by mail that admins refuse its update

**Fixed.** N4. Hang. Found by an outside test of the core with admins, organisations and mail.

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
