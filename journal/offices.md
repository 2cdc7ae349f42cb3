# An office passes with the seat

A list of admins names seats, and a thief's victim or a replacement comes back in a new seat. So nodes signed new lists by themselves, and each had to guess: whether a join was a return or an invitation, whether the victim was on, whether it was itself a victim, and whether a leave had seen a loss.
Eight bugs came of that: I49, I62, I63, I66, I422, I483, I484 and I8. Each fix added a guess, and `vacancy.rs` had 196 lines of them.

| option | |
|---|---|
| Every `Replace` and `Reinstate` carries the office | Stored ledgers would get other admins, and updates in them would stop counting |
| Three new kinds of join | Some twenty places ask what kind a join is, and each would have to know both forms |
| **A setting that follows the join, and says which seat the new one continues** | Chosen. It counts only right after its author's own join, so it has that join's right and no other |

A *succession* names no admin. It links two seats, and whatever list names the old one names the new one too. So it does not matter whether the thief's list is put back before or after, a user's later list ends it, and it can't overwrite a list from across a split (I62).
A plain invitation has none (I66). Summaries carry the links as one more setting, and those without any keep their hashes.

**The last admin's leave (I8).** The plan was that a group stays closed after any loss, until admins are chosen. That is a weaker promise, and was not needed: the leaver links the lost seat to its own, and so the ledger says what a row on each disk used to.
A group that an earlier release had opened by that row is closed again, until admins are chosen.

**What changes for users.** A replacement is an admin at once, also beside another admin, who used to decide. So an officer and one member who fake a replacement (K43) gain its office too. An officer could do that before by revoking every admin.
A victim who is brought back while off is the admin at once, so others bring back nobody more until it is on or a replacement is confirmed.

**Left.** A ledger keeps 500 links. A thief who has tampered with an admin's device can link a former admin who is a plain member again, if no list has been chosen since, and no revocation undoes that.

## A lost device's choices

Two members who were cut off take the owner's last choices for a thief's (W1), and members who were off take a thief's for the owner's (Z1). They see the same bytes at the same times in both stories.
Nodes looked for five kinds of proof, and waited for one colleague or for all, and each narrowed one bug by widening the other.

Now a choice that no witness clears gets the value that is safe in both stories: the longer time, and only those admins who are on both lists. One user is asked about the rest: an admin, or else the longest-standing member. Either answer is a choice in the ledger, so it ends the question for all. The proofs and the waits are gone.

| cost | |
|---|---|
| After a true theft, an expiry that the thief ended and an admin whom it unmade take a tap | They used to come back by themselves, if a member had been running |
| A group that the thief closed stays so until that tap | To open it would give everyone rights, if the owner had closed it |
| Members who missed the owner's choice of a new admin unmake that one | Until a witness is in reach, whose date gives it back |
| A replacement has no diary of the theft, and is asked on the word of a member's record | At first nobody was asked if it was the only admin. Any member can sign a record, so nothing is put back unasked on that word |

To leave a thief's list alone, and only ask, was rejected on paper: an accomplice whom it had made the only admin would be the one to be asked.

## Random runs

| tester | seeds | failed |
|---|---|---|
| `office_swarm::`, which mends a theft in any order among splits, restarts and a lost disk | 0 to 59, 7000 to 7399 | none |
| `churn --admins` | 650000 to 650199 | 650183, `removal_had_no_effect`: a removal beside a new invitation, in a group that was open by then. It was not run without these changes |
| the drill's swarm, up to 12 members, which has no admins | 300 from 65000000 | 65000309 agreed after 10.2 s. It has no revocation, and was not run without these changes |
