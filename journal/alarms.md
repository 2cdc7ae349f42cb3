# Alarms: who decides what rings

## The problem

With the app open, an urgent message gave three beeps, once, and no more in 48 s. A private message or a mention made no sound. The rule
was in the page, which worked it out from events, and had to know about marks, requests, replacements and messages that come twice.
A phone's service and a buzzer would each have needed that rule again. And each would have followed the events, which makes the node sync
every message at once.

## The options

| | for | against |
|---|---|---|
| Each client reads events | Nothing to add | Three copies of a rule. A sync for each message |
| Clients poll the list of conversations | It has what is pinned | Each poll syncs what was put off, and an alarm waits for the next. It has no chimes |
| A second stream, of alarms | One connection | A client has to keep the set, and to mend it after a gap |
| **One route that gives the whole set, and can be waited on** | A reconnection is the same as a start. Any HTTP client will do | It needs the app's index, which a node with a buzzer now keeps open |

What rings is what the index has pinned, less what has been silenced. So the page lost its own rule, and the list of what had rung.

## Decisions

- **A tap silences, and does not answer.** An order could ring until it is acknowledged. But whoever has to read it, or to write why
  they can't, would be rung at meanwhile, and would learn to acknowledge unread. The pin stays.
- **A chime is relative to the caller's tag,** which has the last arrival that it was told of. So the node keeps nothing for each client, and a
  client that was away gets those that are still unread.
- **A message that may ring is synced at once,** with a client or not. It had waited up to 3 s with the rest. A private message is synced for its receipt.
- **A buzzer's program gets no arguments.** A text that begins with a dash would pass for an option. It is in the environment, on one line.
- **The groups are read before the index.** So a chime is lost if both a new group and its first message come between the two reads. That was found by reading, and has not been seen. No alarm can be lost so.
- **While the index can't be read, nothing new rings.** The page rang from events then. It says that the storage is failing, and a full disk has its copy in memory.

## What a delivery costs with the app open

With its page hidden, a node did six requests and a commit of the index for each message. Three changes had been tried apart, on an earlier build: a hidden page that takes plain messages every 15 s
(31 to 8 wakes, and 41 to 12 KB), one commit of the index for up to 256 messages (41 to 10 KB), and the stream's heartbeat on the kernel's timer (2.85 to 2.34 wakes a second).
The last two are in. Of the first, only the half for a page in view is: 8 wakes are what any stream costs, since it has each message synced. A hidden page now waits for alarms instead.

`bench/cost.py PROGRAM 14 30`, with the real app in Chromium on 13 nodes, at two messages a second. Both builds are of the development profile, and ran side by side once, on 18 cores of a machine
whose load rose from 87 to 280. So the times say little. A starved page also asks less often, which flatters the old build: an earlier measurement, on a quieter machine, gave it 31 wakes and 41 KB.

| the mean node | before | after | target |
|---|--:|--:|--:|
| A delivery, hidden: processor | 5.7 ms | 2.1 ms | 1 ms, as packaged |
| wakes | 11.6 | 4.8 | 4 |
| disk | 29 KB | 12 KB | 8 KB |
| A second at rest, hidden: wakes | 2.8 | 2.2 | 1.5 |
| A delivery in view | 12.9 wakes, 28 KB | 13.2 wakes, 17 KB | |

**The targets are missed, and the app is no longer why.** Node by node, in another run, ten of the 13 had 3.0 wakes and 3 KB with no client. Three had 8.2 to 8.4 wakes and 34 KB, with a hidden app or without: as many as
give receipts, each of which is a sync. One of the ten had a hidden app and 3.8 KB, and its index wrote nothing in 75 s. So the mean falls as a group grows. At rest the page adds one request a minute for alarms and one for events,
and the other wakes are the node's own timers.

The benchmark had summed the counts of the threads that were alive. Those that work on the index end when idle, and took their wakes with them, so that one run showed 1.8 for a page in view.

### On a release build

`bench/cost.py PROGRAM 14 13 app`, three times, on 32 cores of an AMD EPYC that ran nothing else. It is `--release`, and not optimised as one program as the packages are, which saved 17 to 22% of the time in [another benchmark](node-cost.md).

| the mean node | run 1 | run 2 | run 3 | target |
|---|--:|--:|--:|--:|
| A delivery, hidden: ms | 1.11 | 1.02 | 1.03 | 1 |
| wakes | 4.7 | 4.6 | 4.6 | 4 |
| KB | 10.3 | 10.6 | 10.6 | 8 |
| A second at rest, hidden: wakes | 2.1 | 2.1 | 2.2 | 1.5 |
| A delivery in view: ms | 7.8 | 8.6 | 8.3 | |
| wakes | 37 | 37 | 39 | |
| KB | 14 | 16 | 20 | |

**All four targets are still missed,** the time by 2 to 11%. Each hidden row lasts 52 s, and so has one of the page's polls at most. The 13 wakes in view above were of a starved page, which asked less often.
