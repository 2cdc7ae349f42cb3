# Choices beside the loss of a right

**Problem.** An update counts if its author had the right in its own past. So across a split a removed admin set an expiry for all ([I1071](bugs/bug-a-removed-admins-expiry-erased-later-messages.md)), and an unmade one stayed listed ([I1072](bugs/bug-an-unmade-admin-got-his-powers-back.md)).
Summaries that 0.4.0 has signed hold the hash of the latest settings, and count only if that is true. So what a summary says can't change.

Only the chosen options were built. The others were ruled out by argument.

| for the expiry | |
|---|---|
| Refuse the `Keep` | The members of its side have built on it, so the sides would never unite |
| Leave it out of summaries | A stored summary would turn false, and its ledger would not load |
| A second kind of summary | Any member could sign the old kind, and nodes that fold would differ from those that don't |
| Ask an admin | Messages are erased, or wait, until one answers |
| An admin's node signs the old time at the heal | Nothing holds while admins are off. And a choice that no user has made may beat a real one that has yet to arrive |
| **Every node works out the time that holds, and it is signed again only before a summary** | Chosen. It needs nobody in reach, and a checkpoint settles it alike wherever a ledger begins |

Only a shorter time is overruled, since to undo a longer one would erase. What a revoked key has chosen is left to the theft analysis, which has dates.
An honest admin's expiry falls too if they are unmade at the same time on another side. No ledger can tell which came first, and the group is told of the change.

| for the list | |
|---|---|
| The unmade admin's node drops itself | It may be off for good |
| The admins follow from all lists, with no amendment | Changes what stored updates were judged by |
| **A junior may drop a senior who has been unmade since the last checkpoint, and summaries wait for that** | Chosen. It only lets more count, so stored ledgers load as they did |

"Since the last checkpoint" makes the rule the same for a node that has folded and one that has not. What a summary of 0.4.0 has already settled stays so, and an admin has to choose again.
A tampered member can sign such a summary early. It then needs the `Keep` or the list to have been taken on another member's word.
