# An ousted admin's name, pin and list stand after the heal

**Open.** I1091. Wrong answer. Found by an outside test.

An admin is unmade or removed on one side of a split, and renames the group, pins a brief or opens the group on the other. After the heal that holds for all, and nobody is asked. A group that was opened has no admins until its most senior member chooses some.

**Cause.** An update is judged in its own past, and a member who took it in the split vouches for it. Only [a shorter time to keep](bug-a-removed-admins-expiry-erased-later-messages.md) is overruled. No fix has been tried for the rest.

**Tests.** The three known issues in `former_admins`.
