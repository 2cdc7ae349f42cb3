# A stranger's group could pass for a colleague's

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

Its summary named the victim, or a colleague, as the inviter. It was then shown like any group.

## Cause

A summary's word on who made an invitation was believed.

## Fix

The inviter is the author of a signed join that names this node, in memory or on the disk. The first fix looked only in memory, so that a colleague's group became a request once the join was folded away. It also took a colleague's founding for an invitation.

## Cost

A node that began at a summary shows the group as a request until it has fetched its own join.

## Tests

`strangers::a_strangers_group_is_a_request_whomever_its_summary_names_as_the_inviter` is the first case. `strangers::a_strangers_group_is_a_request_although_a_colleagues_founding_is_given_as_the_invitation`, `strangers::a_colleagues_invitation_does_not_become_a_request_when_it_is_folded_away`.

## Attempts to break it

A second reader broke the first fix in those two ways, and mended it.
Another looked for a way to bring a colleague's join from another group in through the past, by reading only, and found none. The cost above [can keep an invitation out](bug-strangers-keep-out-an-old-invitation.md).
