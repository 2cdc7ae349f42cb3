# A declined seat that fell erased the next

**Open.** Loss. I1005. Found by an outside test.

## How it showed

A declined seat fell in a split, and Sam accepted a new one. After a lost disk the group was a request, and was erased when that seat ended.

## Cause

The backup named seats by their generations, which were equal.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. It names a deleted seat by its join too, and has what was accepted since. [The design](../consent.md) has the whole.

## Cost

Twelve bytes for each seat that is given up.

## Test

`consent::a_declined_seat_that_fell_says_nothing_of_the_next`. The case `consent/declined_seat_that_fell_deletes_the_next`.
