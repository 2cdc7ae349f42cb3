# The API's document gave a number too small a format, and its fuzzer failed now and then

**Fixed.** Wrong answer. Found by a run of the tests.

## How it showed

In one run, `scripts/fuzz-api.sh` set `keep_s` to 2,147,483,648, and objected that the node accepted it.

## Cause

The document allowed up to 4,294,967,295, as the node does, but called the number an `int32`, which ends at half of that.

## Fix

It is an `int64` in the document. Every other unsigned number had the same fault, `age_s` among them, and is now a `uint32` or `uint64`. The node takes what it took before.

## Cost

A client that is generated from the document gets a wider type.

## Tests

`bad_input::the_longest_time_to_keep_messages_fits_the_format_that_the_document_gives_it`, and `bad_input::every_number_in_the_document_has_a_format_that_holds_it` for the whole document.

## Attempts to break it

Two testers tried the values at the bounds, on real processes. It held.
