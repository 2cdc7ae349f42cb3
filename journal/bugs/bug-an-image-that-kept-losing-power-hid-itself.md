# An image that kept losing power as it started was rid of the marks that gave it away

**Fixed.** Security. Found by a reviewer who was trying to break another fix.

## How it showed

In 1 of 200 random histories around an image. It was put back, and lost power five times, each 40 to 200 ms after its start. Then it sealed for a removed member, though every member had seen its later runs.

## Cause

A member kept the marks of three runs. It heard each of those starts, whose marks pushed out the others, and its answers never reached the disk.

## Fix

A run names the eight marks before it on its disk. If the member's latest is among them, the new mark takes its place and pushes out nothing: a disk that lacks the one lacks the other too.
A run also says whether the one before it ended within 20 s. Where the member has lost track, marks of such runs push out only each other, and three from before them stay.

What is left takes a member who misses eight starts in a row and then hears one that ends before its answer, three times over. Either those runs are long, or the same has happened among short runs just before the image was made.
Larger numbers would only move that line: a member can't tell which of its marks a disk lacks, and neither its list nor a hello can grow without end.

## Cost

Up to 26 more bytes in a reminder, which mostly hands back one mark of 13 bytes where it had three. At most it has six, and is 120 bytes long. Each start writes one more row, twice.

## Tests

`images::an_image_is_found_out_although_it_loses_power_again_and_again_as_it_starts` fails without the fix, and `images::an_image_that_was_made_among_short_runs_is_found_out` without its first part.
The tests in `lives.rs` go through each part, and `known_issue_long_runs_that_a_member_loses_track_of_push_out_no_mark` shows what is left.
`images::a_node_that_loses_power_again_and_again_is_not_taken_for_an_image` has an honest node lose power 72 times, in and out of reach, after up to three lost disks.

## Attempts to break it

The first form had only the rule on short runs. A second reader broke it with an image that was made after a few short runs, and added the first part.
A tester put back an image of a real node, with up to 60 kills as it started, and as many before the image was made. It was found out in all six runs, and an honest node that was killed as often was not taken for one.
