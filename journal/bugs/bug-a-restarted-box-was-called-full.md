# A restarted box was called full

**Fixed.** Wrong answer. I1174. Found by an outside test.

## How it showed

A box was killed while a photo was handed in. `mail exchange` said that it "has no room", with 3 KB in its bag.

## Cause

A piece whose beginning the box had lost was refused as for want of room. So was a bundle that it had stored, if the answer had gone with the restart.

## Fix

The first is answered with `Lost`, and the bundle is begun anew. The second is answered with its number.

## Cost

A new reply on the wire.

## Tests

`mail::custody::a_box_that_is_restarted_at_any_moment_of_a_visit_is_not_called_full`.
