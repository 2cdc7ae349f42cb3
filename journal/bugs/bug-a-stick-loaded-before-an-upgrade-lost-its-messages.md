# A stick that was loaded before an upgrade lost its messages

**Fixed.** Loss. I950 and I951. Found by an outside test of the operator's tools.

## How it showed

North upgraded to 0.4.0, and South loaded its stick on 0.3.0, which said "taken". South never showed the texts, also after its own upgrade and with a link, and called their sender faulty (I950). It had no SOS, and an order that was called off still stood (I951).

## Cause

Links refuse another wire format, and a file's first line had stayed the same. So 0.3.0 shelved texts in shorthand as unreadable, kept `sos` and `call_off` as unknown extensions, and counted all as given. Nothing looked at a message twice.

## Fix

- The file's line has a new digit, which earlier releases refuse. The build fails if the wire format changes and that line has not been looked at.
- Each upgrade [reads again](../../crates/tidewater-messages/src/messages/rereading.rs). What was shelved unopened and opens now is given as `late`, with its file and its roll call, and the accusation leaves the log. A message with an extension that some release with mail did not know is heeded again, as of when it was logged.
- That also mends a folder which 0.4.0 has upgraded meanwhile. The listing of 0.3.0's pins moved there too, from each load of a group.

## Cost

An upgrade reads the archive and the log once. A stick of this release needs its loader upgraded first.

## Test

The case `upgrades/stick_loaded_before_the_upgrade`, on the programs of 0.3.0 and 0.4.0.

## What the fix missed

An outside test of it found that a closed SOS and its closing rang as urgent messages after the upgrade, since 0.3.0 had filed them so in the app's index. An index of that release is now read anew, with its drafts and read marks. One that 0.4.0 has taken over keeps them until they are tapped: to read that anew would ring again what its user has silenced.
Test: the case `upgrades/closed_sos_rings_after_the_upgrade`.
