# To make one more admin took the office from a replacement

**Fixed.** I1078. Wrong answer. Found by an outside test.

A lead's phone was revoked. Before her replacement was confirmed, the box approved another lead. The replacement was then no admin. A user's list and an amendment did the same, and an approval also took the office of a thief's victim.

**Cause.** A new list was made of the admins who stand, and so dropped the ended seat that the succession continues.

**Fix.** A new list keeps the seats of lost devices, unless it opens or closes the group. One that no user has looked over also keeps those of admins whom another has removed. A user's list still ends a victim's office.
A removal without cause that a summary hides can't be told from a leave, and its seat is dropped.

**Cost.** 33 bytes in each list for each such seat. To deny a replacement the office, unmake it once it is confirmed.

**Tests.** Three in `former_admins`, and the case `losses/approval_drops_a_lost_leads_office`. All failed before.
