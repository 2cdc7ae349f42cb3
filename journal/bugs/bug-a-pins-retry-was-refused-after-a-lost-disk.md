# A pin's retry was refused after a lost disk

**Fixed.** I1076. Wrong answer. Found by an outside test.

A pin with a retry key was saved. Its author was unmade or removed, or the group got its first admins, and the author lost the disk. The retry was refused, or given another ID, so a client pinned an old brief again.

**Cause.** Today's ledger decided the author's right, and whether the pin is salted, before the key was looked at. The salt is part of the ID.

**Fix.** A retry is first looked for in both forms. While its message may yet come back, a group with admins says `busy`.

**Cost.** After a lost disk, such a pin with a key and no `first_try` is repeated by its client, where it used to wait in the outbox.

**Tests.** `admins_brief::a_pin_that_is_retried_after_a_lost_disk_has_the_same_id`, and the case `restores/retried_pin_is_refused_after_a_lost_disk`. Both failed before.
