# A removal was called applied, and its person stayed in and read on

**Fixed.** Security. Found by a developer.

## How it showed

One side of a split removed someone and invited them again. A minute later a member on the other side removed them, say because the phone was stolen. After the heal that removal was *applied*, the person was a member,
and they read what the remover wrote. Nobody had invited them since. It was in 0.3 to 0.9% of the seeds of `churn`.

## Cause

A removal ends one seat. Nothing asked whether the join that gave the next seat had seen it.

## Fix

When a node comes to hold both a removal and a seat that was given in ignorance of it, in either order, that person becomes a *question*. The node seals nothing until someone has removed them again, or its user lets them stay.
So every member is asked, the inviter too, and the starter also if it has been out meanwhile. At first only those were who had applied the removal before, and the other side wrote on.
A node that drops such a removal as it takes the later seat is asked too. One that begins again at a summary can't tell what an invitation had seen, and is asked about everyone who was out and is back.

`churn 624470 1 --deaths` then showed another way: the invitation fell with its starter's join, and was started again by itself, on top of the removal. Such a one is now refused.
So it is if the removal that it had seen has fallen too, and the ledger holds only another's.

The word stays *applied*, since the seat that the removal named has ended. Having the starter remove the person again by itself was tried, and was worse: see below.

## Cost

The whole group's messages wait whenever two remove someone apart from each other and one of them invites that person back. One member's repeat answers for all, and they can then be invited again.
A fallen invitation of someone whom two have removed from one seat is refused with `starter_lost_seat` even if it had seen both, or its starter only gave way, and has to be made again.
To let them stay is a tap by each member, and by anyone who joins before the next summary.

## Tests

`missed_removals::*`. The first is the case that showed it, and `nobody_writes_to_someone_whose_removal_missed_a_later_seat` failed until every member was asked.
`churn 118 1 --admins` and `churn 30163 1 --period 2 --disks` were both of a starter who had been out, and passed with the first fix.

## Attempts to break it

The first fix had the starter remove the person again by itself. A check on real processes broke that: a removal from the start of a split ended a seat that had been given thirteen invitations later, and that no client had named.
No node can tell which of two concurrent wishes is the later, so now a person decides.

A second reader broke this version twice. A remover who had left, and whose removal had reached nobody, was invited back, dropped it, and wrote to the person unasked. So did one who came back after a thousand updates, at a summary.
Both are mended, and their tests fail without that.

A third broke the refusal of a fallen invitation, which looked for two removals of one seat. If the one that it had seen fell with it, only one was left, and its person was invited again and read on.
`missed_removals::an_invitation_is_not_started_again_when_the_removal_that_it_had_seen_has_fallen_too` failed until that was mended. The asking of every member held for one who is no admin, and for one who has lost its disk: each is asked, and can answer.
But it let one member [hold up a whole group unseen](bug-a-member-silenced-a-group-unseen.md).
A tester had a removal fall on real processes after another member had invited its person again, while a second removal was made apart. Every member was asked, and that person read nothing.
