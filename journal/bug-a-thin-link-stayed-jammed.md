# One thin link that many shared stayed full of the nodes' own talk, and messages were never shown

**Partly fixed.** Hang.

## How it showed

In `scenarios/slow-cell.toml` nothing fails, and the chat needs a small part of one slow access point. Yet 2,714 readings were never shown. It was the same in
`slow-cell-heals`, `deep-cell-heals`, `short-queues` and `far-clinic`, with up to 60,000. All figures here are simulated.

## Cause

We counted what each channel was offered, by kind. These are hundredths of what the slow cell carries, from 15 to 30 s into slow-cell:

| all | soundings | retries | searches | echoes | pings | hellos | handshakes | acks | knocks | messages |
|---|---|---|---|---|---|---|---|---|---|---|
| 653 | 367 | 64 | 49 | 34 | 33 | 30 | 25 | 16 | 10 | 5 |

One message overflowed the queue, some peers fell silent, and each silence began surveys, sweeps, searches and hellos. Without any soundings the rest would still have been nearly
three times too much. No node saw congestion, since most of its peers answered at once, and their answers paid for its retries.
