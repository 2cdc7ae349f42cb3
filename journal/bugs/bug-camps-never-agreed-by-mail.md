# Camps never agreed by mail after a choice of admins, or an officer's return

**Fixed.** N4, N7. Hang. Found by an outside test of the core with admins, organisations and mail.

## How it showed

A removal did not cross on its author's sticks once the other camp had chosen admins. Nor did an officer's return after a theft. Five round trips left two epochs.

## Cause

Over a link any other holder vouches for such a removal by offering it, but a letter has only its writer's word. And mail took a ledger by code of its own, which lacked the step for warrants.

## Fix

A member signs a merge if the admins need its word (`Ledger::admins_need_word_of`). Links and mail both call `offers::take`.

## Cost

One more round trip, and up to 36 merges, also over a link. Only the 36 most senior members sign, so a camp that has none of them must still change its writer. [A member who was alone](bug-a-lone-member-never-gives-way-by-mail.md) has nobody to sign.

## Tests

`sticks::a_removal_crosses_on_its_authors_sticks_though_the_other_camp_has_chosen_admins`, `sticks::an_officers_return_after_a_theft_crosses_by_mail`, and the cases `mail/admins_and_sticks_never_agree` and `mail/return_never_crosses_by_mail`.
