# A failed read was answered as the truth, and took messages out of the app for good

**Fixed.** Wrong answer and loss. Found by the review of cd740aa.

## How it showed

After one failed read, `tidewater read` succeeded with 60 of 300 messages. The app kept 10 of them, and lost an urgent message's pin. No restart brought them back.

## Cause

The store answers a failed read with no rows, and the driver noticed only at the next write. The app's index takes a missing event for an erased one.

## Fix

The driver asks the store after every call and before every datagram. After a failure it sends nothing, fails the call with a 503, and opens the store again.

## Cost

None.

## Tests

`disks::a_failed_read_is_never_given_as_the_whole_inbox` and `disks::a_failed_read_takes_nothing_out_of_the_app` are the cases that showed it, and pass now.

## Attempts to break it

A second reader followed each way out of the driver: answers, refusals, events, datagrams and the last sync. That found none open. It was reading only.
Another armed 34 failed reads, with five errors and in four files, and killed the node 12 times, in 70 s of load on real nodes. It held: all 3,392 messages were in each app once and in order, and a resumed stream equalled the log.
