# The page failed in silence

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

An urgent message never rang if one request was lost just then. While the node could not list conversations, as on a full disk, nothing was pinned and nothing warned.
A message that waited on the page vanished if its writer had been removed meanwhile.

## Cause

Two errors were swallowed, and the outbox was drawn inside the composer.

## Fix

The page asks until it is answered, also while it is out of sight. It says when the node's storage is failing. It draws the outbox without a seat too.

## Cost

None.

## Tests

The first three of `trouble.test.js` are the cases that showed it, and pass now.

## Attempts to break it

A second reader found that a page which is out of sight did not ask again, and that the warning was in English only. Both are mended.
