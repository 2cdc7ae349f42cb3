# Visits stalled on jitter, or were too short to write

**Fixed.** Q2, Q3. Stuck. Found by an outside test of the core.

## How it showed

With delays of 15 to 40 ms, a minute brought about half of 250 bundles. A sleeper in 20 groups, awake for 4 s at a time on a slow link, never left its urgent message.

## Cause

A link drops a frame while a long one on the same subject is unacknowledged, and all of a carrier's answers had one subject. Each wake began the visit anew, and that read for every group before it wrote for any.

## Fix

Requests are odd and even by turns, and so are their subjects. The whole ID would let a stranger queue any number of answers.
After a visit that did not finish reading, groups with unsaved messages to leave are each read and written for first. Sealing waits for the reading as before.

## Cost

Such a group is written for before a revocation that lies only in another group's mail has been read.

## Tests

The last two in `mail::wakes`, and the cases `mail/jitter_stalls_a_visit` and `mail/sleeper_never_gets_to_write`.
