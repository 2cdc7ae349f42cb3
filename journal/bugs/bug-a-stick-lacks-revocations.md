# A stick lacks revocations unless its writer and reader share a group

**Open.** B7. Security. Found by an outside test of the operator's tools, mail and disks.

## How it showed

A colleague loaded the stick of a box that held a revocation, and the stolen device read his next message.

## Cause

On a stick, notices are only inside a group's letters.

## Fix

None has been tried. It takes a record that any colleague can read, and that a finder can't.

## Cost

None.

## Tests

The case `mail/stick_lacks_revocation`.
