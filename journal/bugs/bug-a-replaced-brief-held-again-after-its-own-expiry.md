# A replaced brief in a handover held again once the reader's own copy had expired

**Fixed.** I405. Wrong answer. Found by an outside test of fixes.

## How it showed

A member had a brief, and was also handed it. It was replaced. Once that member's own copy had expired, the quote was no longer outdated.

## Cause

An expiring pin erased the word that it had been replaced.

## Fix

[That of the other ends](bug-a-handover-outlived-what-had-ended-its-quote.md), which the tested program lacked: each handover that quotes the pin keeps that word.

## Cost

None more. A brief whose replacement had expired before the upgrade has no such word.

## Tests

The case `heirs/replaced_brief_holds_after_its_own_expiry`.
