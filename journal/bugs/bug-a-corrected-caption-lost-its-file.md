# Correcting a caption kept its file from handovers and forwards

**Fixed.** C22, and the half of K12 that is about files. Loss. Found by an outside test of the clients.

## How it showed

A handover had the corrected caption and no file. `forward` of the correction said that no such message had a file.

## Cause

Only the original named the file. It can't be quoted, since its key opens the words that were taken back.

## Fix

The file routes follow a current correction to its original.

A handover encloses the original's file beside the correction, if that original is of its hours. No signature covers this, so a sharer could pass off any file as the author's. The app and `shared` say that only the sharer vouches for it.

## What failed

A correction named the file again, as an extension that a quote gave as its own. An outside test of that fix found that it sealed the file's key for members who had joined since, who could then hand it on;
and that a retry after a restore got another ID, since the extension depended on what the disk had. It was taken back.
Not tried: a correction that has only the file's hash, from its client, with the key from the sharer.

## Tests

`shifts::a_file_whose_caption_was_corrected_is_fetched_by_the_correction`. The cases `copies/correction_gives_file_to_joiners` and `copies/correction_retry_after_restore` failed with the attempt.
For handovers: `shifts::a_file_whose_caption_was_corrected_is_handed_over`.
