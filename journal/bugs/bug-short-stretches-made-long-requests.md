# A past in short stretches made a node's requests and writes grow without bound

**Fixed.** Hang. Found by a reviewer who was trying to break another fix.

## How it showed

A stranger served its group's past in 1,500 stretches of one update. The node's next request for that ledger had 30 KB, in the class that goes before all else.

## Cause

Each stretch left a mark, and marks were thinned only when the ledger changed. All are in one row, which was written for each stretch, and in each request.

## Fix

They are thinned after each stretch.

## Cost

None.

## Tests

`past::a_past_in_countless_short_stretches_makes_no_request_long` is the first case. No request now has 1,200 bytes.

## Attempts to break it

A second reader found nothing, by reading only.
