# A file that was passed over in a request was never fetched from the box

**Fixed.** U7. Stuck. Found by an outside test of clients and connectors.

## How it showed

It stayed `sought` after accepting, a tap, a restart and an exchange.

## Cause

A request takes no files, and the cursor moved on.

## Fix

The first 256 files that were passed over are noted with their bundles. A visit goes back to the first that is wanted by then. To hold the cursor would have had an unanswered request read again every hour.

## Cost

What follows that bundle is read once more.

## Tests

`photos::a_photo_that_was_passed_over_in_a_request_is_fetched_from_the_box_once_that_is_accepted`, and the case `mail/request_passes_over_files_in_box`.
