# A removed admin's expiry erased later messages

**Fixed.** I1071. Loss. Found by an outside test.

An admin was removed for cause, and then set one hour on the other side of a split. After the heal that held for all, unasked, and erased what was saved from then on. So it did for an unmade admin, a removed member of an open group, and a member whom the first admins had left out.

**Cause.** A `Keep` was judged only in its own past, and a member who had taken it vouched for it.

**Fix.** Such a choice is [overruled](../former-admins.md), and shortens nothing. What was written on that side before the heal keeps the time that its writers saw. A name or a pin of theirs stays: it loses nothing, and any admin can change it.

**Cost.** Where there are admins, nobody signs a summary until one of them has been in reach.

**Tests.** Eleven in `former_admins`, and the case `ages/removed_admins_expiry_erases_later_messages`. All failed before.
