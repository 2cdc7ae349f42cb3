# Photos stopped crossing a box after two rounds

**Fixed.** Hang. found by a stress test.

Of 250 photos, 168 cross. Five more rounds bring none, until someone sends a text.

## Cause

A writer leaves the next files when a new inventory asks for them. A reader wrote one only when its state had changed, and that leaves out files.

## Fix

It also writes one once a file has come that its last one asked for. To put files in the state would have had every poll read the catalogue. Of over 256 that it lacks, it now asks for a random 256, so that those which nobody has keep out no others.

## Test

`photos::photos_go_on_crossing_a_box_with_no_text_to_prompt_them`
