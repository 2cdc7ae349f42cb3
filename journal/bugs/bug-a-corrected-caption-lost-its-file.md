# Correcting a caption kept its file from handovers and forwards

**Fixed.** C22, and the second half of K12. Loss. Found by an outside test of the clients.

## How it showed

A handover had the corrected caption and no file. `forward` of the correction said that no such message had a file.

## Cause

Only the original named the file. It can't be quoted, since its key opens the words that were taken back.

## Fix

A correction names the file again, as `original_file`, which a quote gives as its own. The sharer could have enclosed the name instead, but could then pass off any file as the author's. The file routes follow a current correction to its original.

## Cost

A correction is longer by the file's name and preview. One that an earlier release wrote is still handed over without its file.

## Tests

`shifts::a_file_whose_caption_was_corrected_is_fetched_by_the_correction_and_is_handed_over`.
