# A tampered member could mute, move or end another's SOS unseen

**Partly fixed.** I1131. Wrong answer. Found by a review.

## How it showed

A copy that listed responders stopped the ringing for each. A sighting with the highest serial won for good. A silent closing from anyone ended the call with no line. A decoy with the same ID took the real call with it.

## Cause

No step was checked against its sender, and clients close and silence by the ID alone.

## Fix

A seat heeds a copy only for what it may have missed, and only the user's own response or the caller's word silences. Another's closing always has a line. An ID is bound to its caller. See [the design](../sos-as-one-object.md).
A joiner still believes the responders in a copy. A call that 0.4.0 raised has no bound ID.

## Test

In `sos_callers`: `a_member_can_neither_move_a_caller_nor_respond_for_others_by_a`, `whoever_closes_anothers_call_is_shown_to_have` and `a_decoy_with_the_same_id_is_no_call`.
