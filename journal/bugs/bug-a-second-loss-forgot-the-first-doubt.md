# A node that lost its disk again while in doubt stopped waiting for its witness

**Fixed.** Security. Found by a developer.

## How it showed

A wiped node waited for a witness whom the thief had put out. It was wiped once more, and sealed for the thief at once.

## Cause

A wiped node does not wait for someone whose removal one of its own updates has followed, since that update also follows all that it had applied. But the life between had signed updates too, its new card among them, and it had forgotten the removal already.

## Fix

An update says whether its author was in doubt. Such a one excuses nobody, and nor does a removal that is repeated for a ledger that is apart.

## Cost

A byte in every update, which changes the wire and the disk. After a second loss a node may wait again for someone whom it had passed over.

## Tests

`hidden_witnesses::what_a_node_signs_in_doubt_does_not_excuse_its_next_life_from_waiting` leaked without the fix, and passes.

## Attempts to break it

A tester had a real node rename, refresh and change its own name in doubt, and then lose its disk again, in five mixes of wipes, restores and a kill. Each time it still waited for the witness, and the thief read nothing.
