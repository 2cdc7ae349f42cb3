# A wiped node went without its organisation's revocations

**Fixed.** Security. Found by a test, when a change of format gave it another run.

## How it showed

Half a minute after a wipe, a node had its certificate back from its group, and knew of no lost device.

## Cause

Members offer their notices when a node says hello. The wiped one did not know its organisation yet, and had no use for them. When its certificate came back nobody offered them again, until some later hello.

## Fix

A node that has just learned its organisation tells a few peers its digest, as it does when it has news, and gets what it lacks in answer. If none of those has the notices, it is still left to the next hello.

## Cost

A few small frames, once.

## Tests

`organisation::a_wiped_node_gets_its_certificate_and_the_revocations_back_from_its_group` showed it.
`organisation::a_wiped_node_asks_for_the_revocations_as_soon_as_it_has_its_certificate` tries twenty moments for the wipe, and fails without the fix.

## Attempts to break it

A tester wiped a real node that held 50 revocations. It had them all within 2 s.
