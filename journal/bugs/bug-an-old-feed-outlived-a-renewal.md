# A feed of 0.2.0 outlived a renewal

**Partly fixed.** I345. Leak. Found by an outside test of the operator's tools.

The steps of an upgrade stopped only the node. A `map atak` of 0.2.0 went on beside the new one, and does not look for a renewal, so the old package still read it.

The steps now stop it too. The old program can't be changed, and is to the node like any client with the token: to replace that at an upgrade would shut out every script. So one that is left running still does this, and no test shows the step.

What is left: the case `upgrades/old_feed_outlives_a_renewal`.
