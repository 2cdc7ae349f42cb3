# A restart silenced an SOS that had come since a restore

**Fixed.** I1141. Wrong answer. Found by an outside test.

## How it showed

Ben had restored a backup, and one member's phone was off. Ana called, and he rang. After a plain restart the call was unconfirmed, and rang no more.

## Cause

Each start took every open call for one of the old disk's, for as long as the doubt lasted.

## Fix

The calls are noted when the disk is found to be a copy or an image, and the note is saved until the node has caught up once. It costs a row for each such call, and a scan when a group is loaded.

## Tests

`sos_aftermath::a_restart_does_not_silence_a_call_that_has_come_since_a` and `over_a_restart_a_call_in_a_backup`, and the case `sos/restart_silences_a_new_call`.
