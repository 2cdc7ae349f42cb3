# A certified founder's group was in no organisation

**Fixed.** Loss. I967. Found by an outside test of the operator's tools.

## How it showed

Someone was enrolled by `charter certify`, and a later roster had them found a group. A replacement there got no history, and a revoked admin kept its seat.

## Cause

The register has their card from before the enrolment, and the planned founding was made from that.

## Fix

A planned group is founded by the first of its people whose card has a certificate. With none, `provision` says what to do. A node that has been enrolled since its card was made refuses such a plan of an earlier kit.

## Cost

A group that was founded so stays outside the organisation: found it anew.

## Test

The case `tools/certified_founders_group_has_no_organisation`.
