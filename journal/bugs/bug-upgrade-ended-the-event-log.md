# An upgrade within one disk format ended the event log

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

A field was added to a stored event, and the disk format stayed 6. A folder from before then had 5 events of its 307. A new urgent message was called saved, and shown nowhere.

## Cause

Rows that did not decode were dropped, and a page with none left passed for the end of the log. Nothing held the stored types to the format's number.

## Fix

The log pages past such rows. A data folder is kept among the tests: each of its rows must decode as a type that `layout.rs` lists for its table, and its events must read as they did.
A folder that is written afresh must fit the same list, which keeps that in step with the code. A folder of another format is refused untouched, and the message says what to do.

## Cost

There is no migration: formats 6 and 7 are refused. Whoever changes a stored type has to make the kept folder anew, and after a release to raise the format.
The folder has one node's rows after a few seconds of work, so it lacks some kinds, such as twins and a folded ledger.

## Tests

`formats::events_in_an_earlier_layout_do_not_end_the_log` is the case that showed it, and passes now. `formats::every_row_of_the_kept_folder_decodes_and_its_events_mean_what_they_did` and
`formats::a_folder_of_an_earlier_format_is_refused_untouched_and_the_advice_works` open the kept folders.

## Attempts to break it

A second reader went through the refusal of another format and its tests, by reading only, and found nothing.
