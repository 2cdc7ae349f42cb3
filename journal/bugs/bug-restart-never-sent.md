# After a plain restart, accepted messages were never sent

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

Eight members shared a busy channel of 128 kbit/s, and one was dead. Two minutes after a restart a line still waited. Swarm seeds 771000040 and 771007447 ended so too.

## Cause

The listening did not believe the failure detector under congestion, and had no limit, so it waited for the dead member for ever.

## Fix

A node that has no sign of a lost disk listens for at most 20 s once it has heard one member.

The first version of [the doubt](bug-lost-disk-sealed-for-the-removed.md) brought the hang back for two who had lost nothing: a newcomer who refreshed its key at once, and took the new leaf for an earlier life's, and one who had been invited twice before it heard of it. Neither is in doubt now.

## Cost

An [image that nothing gives away](bug-image-that-nothing-gives-away.md) waits no more than 20 s for a witness behind a jam.

## Tests

`restarts::`, which has those seeds and that channel. They failed before, and pass. Seed 235 of the first swarm showed the newcomer, and passes.

## Attempts to break it

A second reader killed a node, or cut its power, three times within 0 to 200 ms of its start; crashed a newcomer at each of 13 syncs, with and without a refresh; and invited again a member who had kept its disk. Each was beside a dead member, and none needed its user.
