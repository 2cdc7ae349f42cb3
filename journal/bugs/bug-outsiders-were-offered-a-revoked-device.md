# Outsiders were told to bring back a revoked device

**Fixed.** I64. Leak. Found by an outside test of fixes.

## How it showed

A revoked device gave up its seat among outsiders, and they were offered it as a thief's victim. `bring-back` seated it and opened the group, and it read a newcomer's message.

## Cause

The record that the fix of K42 added is signed by the lost key after the loss, so it counted as a thief's removal. Offers left out only the keys that the node's own organisation had revoked.

## Fix

A key's own record makes no victim of it, and no key is offered whose revocation the node has from the group's records. After a ruling, outsiders add the victim by hand.

## Tests

The case `losses/outsiders_are_offered_the_thief`.
