# Callers without a token filled the memory, and kept a phone out

**Fixed.** Security and hang. Found by the review of cd740aa.

## How it showed

256 stalled posts to `/pair`, from eight addresses, took a node from 20 to 294 MB, and no phone could connect.

## Cause

That route read up to 1 MiB for as long as it took. And any 256 connections were enough, even if they only asked for the icon now and then.

## Fix

`/pair` takes 1 KB, within 10 s. When all connections are taken, a new one ends the oldest of whoever has the most that have shown no token.

## Cost

None. Someone with hundreds of addresses can still end a new connection before it has shown its token.

## Tests

`pressure::callers_without_a_token_cannot_fill_the_memory` is the case that showed it, and passes now. `locks::a_pairing_code_that_never_comes_is_not_waited_for` and the last test of `pairing.test.js` fail on the old program.

## Attempts to break it

A second reader went through the limits and the making of room, by reading only, and found nothing beyond the cost above.
