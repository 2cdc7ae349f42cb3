# Correcting a caption kept its file from handovers and forwards

**Partly fixed.** C22 is, and the second half of K12 is open. Loss. Found by an outside test of the clients.

## How it showed

A handover had the corrected caption and no file. `forward` of the correction said that no such message had a file.

## Cause

Only the original named the file. It can't be quoted, since its key opens the words that were taken back.

## Fix

The file routes follow a current correction to its original.

## What failed

A correction named the file again, as an extension that a quote gave as its own. An outside test of that fix found that it sealed the file's key for members who had joined since, who could then hand it on;
and that a retry after a restore got another ID, since the extension depended on what the disk had. It was taken back.
The sharer could enclose the name instead, but could then pass off any file as the author's. Not tried: a correction that has only the file's hash, from its client, with the key from the sharer.

## Tests

`shifts::a_file_whose_caption_was_corrected_is_fetched_by_the_correction`. The cases `copies/correction_gives_file_to_joiners` and `copies/correction_retry_after_restore` failed with the attempt.
What is left: `shifts::known_issue_a_file_whose_caption_was_corrected_is_handed_over`.
