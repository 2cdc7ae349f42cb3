# Strangers' pages took a node's time beyond their ration

**Fixed.** Hang. Found by a reviewer who was trying to break another fix.

## How it showed

Sixty made-up ledgers had 60,000 signatures checked in 3.5 s, which is about all of a core.

## Cause

The work on a ledger was counted only once its pages had been gathered. Their signatures are checked before that.

## Fix

The room is charged for each signature in a page. No page of the past is asked for while half of the room's work is spent, so that a long past leaves no group deaf.
The signatures of pushed messages and commits are still not charged to the room.

## Cost

Beyond the first 30,000 updates, untouched groups fetch about 4,000 a second between them, and a past slows down after 15,000.

## Tests

`strangers::that_ration_counts_the_signatures_in_their_pages` is the first case.

## Attempts to break it

A second reader found nothing new, by reading only.
