# After a lost disk or a return, groups kept an SOS as it no longer was

**Partly fixed.** I1133. Wrong answer. Found by an outside test.

## How it showed

- A position that was typed after a restore lost to an older one.
- A closed call rang on in a group to which its caller came back.
- After a lost disk, an open call missed the groups that its caller joined.
- A call after a restore left the first open.
- A retry after a lost disk was a new call.

## Cause

The caller's node sent each step once, by what its disk had just then, and never compared the result. The retry key was only on the disk.

## Fix

The node stores what its user last said, and sends each group whatever it lacks of that. The ID follows from the retry key. See [the design](../sos-as-one-object.md).
A call that had lapsed is still forgotten with a wiped disk. The settings backup would have to carry it.

## Test

`sos_groups_swarm`, which 20 of 40 seeds failed before. `sos_callers` has a test for each, and the cases in `sos/` have four.
