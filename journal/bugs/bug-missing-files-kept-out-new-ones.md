# Files that were gone for good kept out their sender's new ones

**Open.** I1041. Hang. Found by an outside test.

## How it showed

A scout lost its disk after the messages of 200 photos had arrived, and before their files. Its next photo stayed `sent`, and `absent` at both readers, for over half an hour.

## Cause

A sender has 128 places among a group's fetches. One that found no source rested in its place for good, so every request to keep a new file was refused.
A review goes by ID, so it also never reached files behind the missing ones, though others held them.

## Fix

Taken back, and kept with its simulated tests as [a patch](../files-give-way.patch). With it, a member who names 3,000 files and stalls each held up another's photo for over 20 s: `files::a_member_who_names_thousands_of_files_and_stalls_each_holds_up_nobodys_and_is_removed`. That was not traced.

A fetch that rests after a search in vain gives its place to one that has not been tried, or that someone seems to hold. Those that have given way take nobody's place until the next audit, so they don't chase each other round.

## Cost

Each missing file is now sought at least once in half an hour, and not only 128 of them. Up to 8,192 IDs are remembered in a group. A missing file may be `absent`, where it was `sought`.

## Tests

`files::keeping::files_that_are_gone_for_good_keep_out_no_others_of_their_sender`, `files::keeping::a_reader_finds_the_files_that_can_be_had_among_hundreds_that_cannot`, and `limits/missing_files_keep_out_new_ones`.
