# One short-lived message took a whole handover with it

**Fixed.** I323. Loss. Found by an outside test of the clients.

## How it showed

Expiry had been on for one message of those hours. When that time was over, the relief lost all quotes, files and markers, which everyone else keeps for good.

## Cause

A handover is one message, and is kept no longer than any that it quotes.

## Fix

One request sends a handover for each time to keep. The longest goes last, and is the answer. The others have retry keys that follow from its own.

## Cost

The group is told of each, and each takes a commit. Beyond four, [the shortest times share a handover](bug-a-fifth-time-to-keep-shortens-a-quote.md).

## Tests

The cases `heirs/short_message_takes_a_handover_with_it` and `heirs/each_handed_message_keeps_its_own_time`. In the second the short one must go, too.
