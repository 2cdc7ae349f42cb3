# A peer that was restored while it listed its shelves had them written off

**Fixed.** Loss. Found by a developer.

## How it showed

A reader got the first page of a list of shelves, and the peer was restored before the second. The two met again when the peer had its messages back, and the reader never fetched 4 of the 10.

## Cause

What a list lacks of the peer's total was taken to have expired, and the total was that of the first page.

## Fix

A total never falls. If one does, the list is begun again.

## Cost

None.

## Tests

`saved::what_a_holder_loses_while_it_lists_its_shelves_is_fetched_once_it_has_that_back` fails without it.

## Attempts to break it

A second reader tried it with a backup that already had twelve other messages, at eight timings. It held.
By reading, a peer who has gained as many as it lost by its next page is not noticed. Another holder still gives those messages.
