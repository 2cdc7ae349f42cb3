# A waking node wrote to someone whose removal lay in the box

**Fixed.** N6. Security. Found by an outside test of the core with admins, organisations and mail.

## How it showed

It fell asleep out of the box's reach, woke beside it, and wrote 0.3 s later.

## Cause

It waited for a carrier only if the last visit had succeeded.

## Fix

It waits for every carrier that it knows.

## Cost

Up to four seconds after each sleep while any of them is out of reach, also one that it has only met.

## Tests

`carriers::a_node_that_wakes_beside_a_box_reads_there_first_though_its_last_visit_had_failed`, and the case `mail/waking_node_skips_the_box`.
