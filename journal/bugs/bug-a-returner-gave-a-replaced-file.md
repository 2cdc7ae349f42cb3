# A returner gave a replaced file as the latest correction's

**Partly fixed.** I326. Wrong answer. Found by an outside test of changes of shift.

## How it showed

It had missed the correction that replaced the file, and read a later one of the caption. Its forward and its handover had the first file, and a member who had the right one took that in its place.

## Cause

[The bearer](bug-a-file-that-was-replaced-came-back.md) was the latest version that had brought a file here, whatever had not come. And an enclosed file outranked what its reader had from the author.

## Fix

A correction that names a version which is not here has no file until that comes, by itself or in a handover. An enclosed file is not taken by a reader who has that correction, and another file for it, from the author.

## What is left

Someone who has missed only a correction of the caption has no file for the next. The earlier version still has its own. A correction that came before this release keeps its bearer.

## Tests

The case `heirs/returner_gives_a_replaced_file`.

What is left: the case `heirs/returner_lacks_a_file_whose_caption_was_corrected`.
