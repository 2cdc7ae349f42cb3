# A newcomer's word to a returner kept older members from giving theirs

**Fixed.** I303. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

Across a split, a newcomer added a former member, removed them, and added them again. After the heal the orders of their first seat stayed `unknown` and its markers unconfirmed, beside members who had been there all along.

## Cause

The newcomer could speak for the second absence, and did. Nobody spoke for a seat that had any such word, however short it fell.

## Fix

A member speaks again if it can go further back, unless the word reaches as far as that for the person's first return did. Each word goes further back than the last, so they end. To compare with the person's first join would be plainer, but reads the whole ledger for each returner at each change.

## Cost

A few more messages without text for a second or later return, if nobody had spoken for the first.

## Tests

`present::a_returner_whom_a_newcomer_has_vouched_for_is_told_the_rest_by_an_older_member`.
