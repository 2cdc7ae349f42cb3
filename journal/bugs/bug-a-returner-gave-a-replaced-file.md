# A returner gave a replaced file as the latest correction's

**Fixed.** I326. Wrong answer. Found by an outside test of changes of shift.

## How it showed

It had missed the correction that replaced the file, and read a later one of the caption. Its forward and its handover had the first file, and a member who had the right one took that in its place.

## Cause

[The bearer](bug-a-file-that-was-replaced-came-back.md) was the latest version that had brought a file here, whatever had not come. And an enclosed file outranked what its reader had from the author.

## Fix

A correction that names a version which is not here has no file until that comes, by itself or in a handover. An enclosed file is not taken by a reader who has that correction, and another file for it, from the author.

That left someone who had missed only a correction of the caption with no file for the next. The reader had to guess, since nothing said which of the missed versions had brought a file.
So the author now says it: the API's draft has `file_of`, the version whose file it keeps, and only the lack of that one counts. It is in the draft, and not added by the node, because a retry's ID follows from its request.

A part of its own was the other way. Drafts, forwards and the app would each have had to learn to pass it over, and a field of the correction needs none of that.

## Cost

16 bytes in each correction of a message with a file, and one more kind of part. A client that writes its own `revise` without `file_of` gets the earlier rule, which gives no file and never a wrong one.

## Tests

The cases `heirs/returner_gives_a_replaced_file` and `heirs/returner_lacks_a_file_whose_caption_was_corrected`, and `files::captions::`.
