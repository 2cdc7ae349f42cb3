# Two members together can get round the admins

**No fix is possible.** Security. Found by the review of cd740aa.

## How it showed

One signs in a past from before there were admins, and the other passes that on.

## Cause

That is just what a split looks like in which one side had not heard of the admins, and its updates have to count.

## What was tried

The choice of admins could overrule all that was made beside it. A thief whom the other side had removed would then come back by having itself made an admin. Asking for more than two only asks for more keys, and a majority is a quorum.

## Cost

None.

## Tests

`limits::known_issue_two_members_who_are_no_admins_cannot_remove_an_admin`.

## Attempts to break it

A second reader went through the argument, as above, and could not break it.
