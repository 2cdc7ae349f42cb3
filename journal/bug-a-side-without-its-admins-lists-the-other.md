# In a schism, a side whose admins are gone goes on listing members of the other

**Open.** Wrong answer.

## How it showed

In 2 of 400 seeds of `churn --disks --admins --period 3`, a member said `schism`, and listed for good someone who goes by the other side's ledger.

## Cause

A member removes such a person unasked. But in a group with admins only they may, and this side has none who takes part.

## What was tried

To let any member make that removal would let any member remove anyone, since nobody else can check the grounds. It would take a signed word of the person, that they go by another ledger, and that is not built.
For now a member can claim to be an admin, and after an hour its node removes them.

## Cost

None.

## Tests

`camps::known_issue_a_side_whose_admins_are_gone_stops_listing_the_members_of_the_other`.

## Attempts to break it

None yet.
