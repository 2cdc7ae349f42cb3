# To make one more admin made a thief's list stand

**Fixed.** I1077. Security. Found by an outside test.

A lead's thief made Ben an admin and unmade Flo. The box approved another lead, and the phone was then revoked from before the theft. Ben stayed an admin, Flo stayed none, and nobody was asked. Any admin who changed the list in the app did the same.

**Cause.** A list is whole, and the theft analysis took any later one for a member's choice of all its names.

**Fix.** What a member's list makes and unmakes is applied to the list that is due, and the rest is still undone. A list that changes nothing still ends the question, since that is how a user answers no. So does one that opens or closes the group.

**Cost.** The question about a thief's admins outlasts other changes of the list, and takes its own tap.

**Tests.** `former_admins::to_make_one_more_admin_does_not_make_a_thiefs_list_stand`, and the case `losses/approval_keeps_a_thiefs_admins`. Both failed before.
