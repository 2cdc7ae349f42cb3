# `group admit` took a replacement for a newcomer

**Fixed.** I43, I44. Leak. Found by an outside test of the operator's tools.

## How it showed

Someone who had been removed for cause got the seat back with a new device. One who had not was added unconfirmed, and got her history late.

## Cause

The plan of a kit and `Node::admit` both went by the device.

## Fix

Both go by the person. A kit lists no group that any device of that name has had. `Node::admit` passes over a device if one that it replaces has had a seat in that group.

## Cost

A member confirms or adds the replacement. A roster can still give it a group that its owner never had.

## Tests

The cases `readers/admit_seats_the_expelled_on_a_new_device` and `tools/admit_adds_an_offered_replacement`.
