# An SOS that crossed its caller's removal was shown to nobody

**Partly fixed.** I1136. Loss. Found by [a trial](../trying-alarms.md).

## How it showed

Someone called across a split, and was removed before the heal.

## Cause

The call was marked, and of marked messages only copies were heeded.

## Fix

A caller's marked steps are hearsay: the call is shown as unconfirmed, and its caller's node confirms it if they come back.
It does not ring, since a marked message never does, and any former member could otherwise ring the group at will. After a removal for cause or a report it is not shown: no node can tell it from a thief's lure.

## Test

`sos_callers::a_call_that_crosses_its_callers_removal_is_shown_as_unconfirmed`, and the known issue beside it.
