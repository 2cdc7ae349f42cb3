# An image that kept losing power as it started is rid of the marks that give it away

**Open.** Security.

## How it showed

In 1 of 200 random histories around an image. It was put back, and lost power five times, each 40 to 200 ms after its start. Then it sealed for a removed member, though every member had seen its later runs.

## Cause

A member kept the marks of three runs. It heard each of those starts, whose marks pushed out the others, and its answers never reached the disk.

## What was tried

A run says whether the one before it ended within 20 s. Marks of such runs push out only each other, and three from before them stay. That passes the test below.
It is not in yet. It gives every seed another run, and `draining::a_wiped_node_finds_a_lossy_way_to_a_member_whom_only_one_other_hears` then meets [a wiped member that no knock reaches in ten seconds](bug-wiped-member-waits-for-a-knock.md).

## Cost

None.

## Tests

`images::known_issue_an_image_is_found_out_although_it_loses_power_again_and_again_as_it_starts`.

## Attempts to break it

None yet.
