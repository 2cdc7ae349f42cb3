# A wiped node never tried the one member who heard an outpost

**Fixed.** Hang. Found by a developer.

## How it showed

At a loss of a quarter, a wiped node waited for two minutes, to the end of the run, for a member whom only one other heard.

## Cause

It [tries members as relays](bug-a-wiped-node-never-found-an-outpost.md) only while they are up. That one had answered and then missed some datagrams, and since it had been heard nothing looked for it again.

## Fix

While a node in doubt has someone to reach, it also looks for one such silent member in each round.

## Cost

A few more probes in that time, and none under congestion.

## Tests

`draining::a_wiped_node_finds_a_lossy_way_to_a_member_whom_only_one_other_hears` met it on seed 2 when a change of format gave it another run, and passes on that run with the fix.
`draining::a_wiped_node_looks_for_a_silent_member_who_may_be_the_way_to_one_whom_it_waits_for` counts the probes, and fails without it.

## Attempts to break it

A second reader paused or cut off the guide, or cut off the wiped node, for 2 to 60 s in 110 runs without loss. Each doubt ended within 16 s of the outpost being back, and about as soon without the fix.
