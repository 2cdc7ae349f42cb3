# A newcomer wrote to a member whose removal for cause was alleged

**Fixed.** Z4. Leak. Found by an outside test of the fixes for lost devices and admins.

## How it showed

The members had an open question about that person. A joiner and a wiped member had none, and were read.

## Cause

A first ledger's allegations were not followed.

## Fix

One for cause is an `Accuse`, and a first ledger's are followed. A member whose user lets the person stay signs an `Acquit`, or every later joiner would be held.

## Cost

Two new actions. A kill before the `Acquit` is signed costs later joiners a tap. They are not asked about an ordinary removal, or one from before their first ledger's summary.

## Tests

The cases `seats/allegation_misses_joiners_and_wiped` and `seats/old_allegation_holds_newcomers`.

## What is left

The ordinary removal is the case `seats/plain_allegation_misses_joiners`.

**Tried: every allegation is an `Accuse`.** That case was then right, and `seats/old_allegation_holds_newcomers` and 99 tests of allegations, cures and leavers still passed. The long splits and the swarm were not run with it.
It was left out for what the code shows. Ordinary allegations are common after long splits. One "they stay" mutes a member's later questions, so nobody would acquit those people, and nobody who has been named can acquit anyone. Every later joiner's messages, a bot's too, would then wait for a tap that no member is asked for. It needs an `Acquit` for what is muted first.

## Since questions are shared

Every such question is in the ledger, no summary is signed while it is open, and one answer closes it. [The design](../shared-questions.md) has the rest. Both cases are right, and `shared_questions::` draws the story at random.
