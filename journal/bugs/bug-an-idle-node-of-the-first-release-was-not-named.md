# An idle node of 0.1.0 was not named as out of date

**Fixed.** Lateness. I700. Found by the tests of upgrades in place.

A node that has been upgraded names each colleague who has not. Those on 0.1.0 could stay unnamed for over 90 s.

## Cause

Only a beacon or an opening tells of a version. An old node opens a session once it is told that its last is unknown. On a busy machine that refusal left over 125 µs late, and so said how long it had been held, in a form that 0.1.0 drops.
The counts showed it: the new node sent one datagram of six bytes for each probe, and the old rejected as many. An idle node of 0.1.0 also sends only knocks, which have no tag, and drew nothing.

**Two wrong guesses.** Inquiries had no part in it. Nor was it enough to answer the knocks: the test of an organisation still failed.

## Fix

Only the answer to a knock with a tag says how long it was held, since no other refusal is timed. A knock of four bytes draws an `unknown` of four. That shows a stranger nothing new, since any sealed datagram draws one too.

## Test

The link's `links::a_node_of_the_first_release_is_refused_in_a_form_that_it_reads_however_late`, and the two tests of upgrades in place from 0.1.0.
