# A removed admin's expiry erased later messages

**Fixed.** I1071, I1090. Loss. Found by an outside test.

An admin was removed for cause, and then set one hour on the other side of a split. After the heal that held for all, unasked, and erased what was saved from then on. So it did for an unmade admin, a removed member of an open group, and a member whom the first admins had left out.

**Cause.** A `Keep` was judged only in its own past, and a member who had taken it vouched for it.

**Fix.** Such a choice is [overruled](../former-admins.md), and shortens nothing. What was written on that side before the heal keeps the time that its writers saw. A name or a pin of theirs stays: it loses nothing, and any admin can change it ([I1091](bug-an-ousted-admins-choices-stand.md)).

**Cost.** Where there are admins, nobody signs a summary until one of them has been in reach.

**Tests.** Eleven in `former_admins`, and the case `ages/removed_admins_expiry_erases_later_messages`. All failed before.

## By a right that the ousted admin gave

I1090. Found by an outside test of that fix. Across the split the ousted admin made a deputy, or opened the group, and another member set the hour. It held for all after the heal.

**Cause.** Only a choice's own author was looked for among the ousted.

**Fix.** A *gift* is a list, a succession, or an admin's removal or hold, that lies beside its author's ousting. A choice that follows a gift, and lies beside that ousting too, is overruled unless its author had the right before the gift. That covers a deputy's deputy, and an admin who removes the others and leaves.
It errs towards keeping: whoever a rightful admin makes after a gift is overruled too. A choice that has seen the ousting stands, or a group that [stays open](bug-an-ousted-admins-choices-stand.md) could choose no time until its next summary.

To overrule everyone who had no right in the ousting's own past was not built. Any removal across a split would then undo the choice of a deputy whom a rightful admin has made.

**Cost.** While a shorter time lies beside an ousting, and until the next summary, each change of the ledger walks it once for each such update by someone ousted. That was not timed.

**Tests.** Ten of `former_admins::an_expiry_by_a_right_that_an_ousted_admin_gave_erases_nothing_after_the_heal`, the ledger's `a_time_that_an_ousted_admins_deputy_has_chosen_is_overruled_in_any_order`, and the case `ages/ousted_admins_deputy_sets_an_expiry`.
