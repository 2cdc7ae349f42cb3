# A roster's list and the waiting list let in people who had been put out

A review of the new features found these on real nodes. None was in a release.

## `group admit` invited again someone who was removed for cause

**Cause.** The command decided for itself, from the group's `former`, which keeps the last 64 after a summary.

| option | |
|---|---|
| Also pass over `long-gone` | A node that joined after the summary has no such names, and the guide says to run the command on node after node. |
| **The node decides,** in the command that invites | A summary names everyone who ever left, so every member knows. Chosen. |

Two more of the kind came to light on the way. A person whom this node had reported lost, without an organisation, was invited to a group that they had never been in. And a node
that was restored from before someone's seat invited them, found that its lost life had removed them, and made the invitation anew, as it does for `group add`. These invitations are now never renewed.
The price: one that falls with its inviter's join has to be made again by `group add`. The tests are in `admitting`.

## The waiting list offered a thief's guests

**Causes.** A report of a loss signed nothing for someone who was out already. And the list asked whether a join would hold without the ordinary removals. A guest's removal for cause has
seen that guest's own invitations, so by that rule they held. Two more checks, for revocations and for guests behind a summary, each looked only one inviter up.

**Fix.** A report of a loss is now the graver removal that `--for-cause` already made. It is signed even if nobody waits, since the guests may show only at a heal. Both one-step checks are replaced by one rule:
nobody is offered to whom invitations that do not hold lead from someone who is removed for cause, revoked, reported lost, or a thief's puppet. When a summary folds those invitations away, the ones that lead to someone who waits
are kept in a row of their own. Following each seat's `inviter` instead would have needed no row, but a tap rewrites that, and those who left long ago are not in memory.

It errs towards offering too few: a guest of both a thief and an honest member is not offered, and has to be added by card. No frame changed. The tests are in `waiting`, and one in the app's `split.test.js`,
where "This device is lost" was not shown for someone who was out.

## Small ones

- The text export did not fence a right-to-left name after "to".
- The test of a stranger's name for a group had stopped trying anything, since the API now refuses that name. It now signs the name into the stranger's store, and checks that it arrived.

## Not fixed

- A removal for cause that races another member's tap leaves the guests in. A tap is an ordinary join of the tapper's, so undoing it takes the holds of [step 4](../membership.md#what-is-built).
- Hidden rows of a workbook are read with no note. The library that reads workbooks does not say which rows are hidden.
- The check of the promises found a removal that fell with its side and was called `applied`. In a script it takes a starter who is already out, and a long history on the other side: 1,500 updates do it, and 300 don't.
  The likely cause, from reading: a node that goes over to a ledger which it can't link to its own keeps its own updates as having counted, and the summary says only that the seat has ended.
