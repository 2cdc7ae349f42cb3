# Two messages of one run were shown out of order

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

Old messages of four earlier lives came back between the two. No disk was lost between them.

## Cause

A chain had at most four ends, and the oldest was dropped, even if it was the present run's.

## Fix

This disk's own end is never dropped, and a chain has up to 16. If over 15 forgotten lives come back between two messages, the oldest is still not named.

## Cost

A message may name 16 others, not four.

## Tests

`order::a_message_follows_the_last_of_its_own_run_however_many_old_ones_have_come_back` showed it, and passes now, as does the random scenario in which it was first seen.

## Attempts to break it

A second reader found nothing, by reading only.
