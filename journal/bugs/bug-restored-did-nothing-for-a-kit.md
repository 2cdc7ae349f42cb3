# `tidewater restored` did nothing for a kit

**Fixed.** Leak. I952. Found by an outside test of the operator's tools.

## How it showed

A kit's folder was copied from its stick a second time, and `restored` said that the node would wait for every member. It waited for nobody, and someone whom it had removed read its next message.

## Cause

The command only changed the files' mark. A node knows a copy by a mark that differs from the one that it has kept, and a kit has kept none.

## Fix

The command also leaves a file `restored`, which decides for a store with no kept mark. It needs no clearing, since from its first start a store has one.

## Cost

None.

## Test

The case `restores/restored_does_nothing_for_a_kit`.
