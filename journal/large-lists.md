# A thousand groups, and a million messages

**The problem.** A stress test found four waits: 0.8 s for the app's list of 1,000 groups, 28 s for the first search of a million messages after a start,
20 s for the first page after a wipe, and 10 to 43 s for a visit to a box with 600 groups. All four were still there, though the long history was tried at 200,000 and 300,000 messages. The targets are 0.1 s for the list, and 1 s for the rest.

    bench/crowded.py target/release/tidewater FOLDER SEED list=1000 search=1000000 wipe=300000 visit=600

Release builds ran by turns on 32 cores of an AMD EPYC, three times each, on seed 7719, which nothing was tuned on. The stories ran side by side. **No target is met in full.**

| ms, in each run | before | after |
|---|---|---|
| The list of 1,000 groups: the median of nine | 1,246; 968; 952 | 140; 152; 178 |
| The list and a page while 300,000 messages come back: the median | 1,773; 957; 567 | 481; 674; **no figure** |
| The same: the worst | 10,334; 3,409; 15,639 | 3,296; 1,874; **no figure** |
| A writer's first visit with 600 groups | 13,851; 14,046; 16,653 | 5,827; 6,234; 5,546 |
| Its next, with news for 30 | 435; 424; 470 | 225; 289; 233 |
| The reader's first | 8,382; 8,889; 9,158 | 3,928; 4,033; 4,034 |
| Its next, with no news | 62; 65; 63 | 63; 60; 62 |

- **The third wipe after the change had not ended at 110 s,** when it was stopped. The others took 58 to 73 s. It left no log, but [one like it](bugs/bug-a-long-history-stops-short-after-a-wipe.md) was caught later.
- **These runs had [a change to the store](empty-scans.patch) that was then left out.** By the profiles it was worth a few per cent of the list.
- **The search was not timed in a release build, nor on a million.** Writing that history took longer than the seven minutes that it was given.

The figures below are from the dev profile and seed 1, on eight cores of a machine with three times more work than cores. They show causes, and are not to be compared with those above.
The changes were built together, so each one's own gain is known only as its share of a profile.

## The list

900 groups took 980 to 1,120 ms, and take 420 to 470.

| cause | share of the processor | cure |
|---|--:|---|
| SQLite compiled a statement again whenever a limit or a pin was bound, in case that called for another plan | 22% | The switch for stable plans, which the store already had |
| Two calls to the node's thread for each group | 7%, and the waits | One pair of calls for 128 groups |
| The last two entries were read, though the second counts only after a join | about 15% | It is read only then |
| Each of 14 statements for a group locked the file | 5% | One transaction |
| A message's fate takes several scans, which nearly always find nothing | 10% | A block that is at hand answers them. **That gained little:** going through the block's rows is most of a scan. It was left out |

What is left is one message for each group, read cold: five rows in five blocks, each decrypted and gone through from its start. That and its fate are two fifths of the rest, and SQL a fifth.
The floor without a cache is about 60 µs a group. A cache of last entries would go below it, but a fate can change with no event, and a text would stay in memory after its expiry. It was not built.

## The first search

Reading a message takes 28 µs. The sieve spared a search that, but was only in memory, since a short text could be guessed from its 256 bits after the text was erased.

| option | |
|---|---|
| Fill it at each start | Still 28 s, and 40 MB on nodes whose app is never opened |
| Read faster | A million messages are 170 MB of pages to decrypt, and as many ciphers to set up: 2 s at best |
| Keep the bits in the index, and overwrite them on expiry | The index lags while the app is closed, and SQLite leaves moved rows behind |
| Keep them in the store, beside the outlines | Rows of 4 KB take three pages each, and the log is swept later than its messages are erased |
| **Keep them in each entry's row, masked with a secret that is derived from its shelf's key** | Whatever erases the key makes them noise, in every copy, whether or not the index is open |

Only the last was built. A search already went through every entry's row, so a cold one now costs what a warm one did: 9,166 ms became 750 on 200,000 messages, and later ones stayed at 500 to 800.
The sieve's 40 MB, its limit of a million, and the task that filled it are gone. One secret for each shelf stays in memory, until the index next drops an entry.

- **It costs disk.** A trace has 36 bytes. An entry that gets one later, by an update of its row, leaves pages half empty: 336 bytes a message became 435 that way.
- **An upgrade does not build the index anew,** which would hold up the first page for a minute. The first search reads what it must, once, and keeps the traces: 12.7 s on 200,000.
  A message of one's own that was indexed while it waited gets its trace the same way.
- **A wrong guess:** that a shelf's number always means the same key. The index can see a message sealed before that is synced, and after a crash the number goes to another shelf.
  Its trace would then hide the message from every search. So a trace ends in four bytes of its secret.
- **Where nearly every message has an epoch of its own,** the first search still loads a key for each. That was not measured.

## After a wipe

A call to the index promised all events that the node had when it was made, and read on until the log had no more. While a history comes back that may be never. It now stops where the log ended.
On 200,000 messages the app's list and page took 0.8 to 6.6 s, with a median of 1.4 s. In four runs they took 0.9 to 1.3 s, and 3.6 to 10.4 at worst, so those runs show no gain.
On a quieter machine, eight more runs each gave medians of 0.5 to 1.3 s before and 0.8 to 1.3 after, and worst waits of 1.3 to **29.9 s** before and 1.5 to 6.2 after. So only the long waits are gone. What is left is up to 4,096 events that the index may be behind,
read 128 at a time from a node whose thread is full. Only this script shows the change: no test does.

It also found [I930](bugs/bug-own-messages-were-unread-after-a-wipe.md).

One of those four runs stopped short, which is [I931](bugs/bug-a-long-history-stops-short-after-a-wipe.md). The one change here that the core's fetching could feel was that to the store, and so it was left out. That did not end it.

## A visit

A visit with little news was never slow: 0.1 s, or 0.6 with news for 30 of 600 groups. The slow ones read or write a bundle for every group, as the first does, and the first after each start.
Each bundle was followed by a pause of 2 ms, and each that was written waited for the disk in steps of 2 ms. A reader now pauses after 64 KB, and the end of a sync wakes the writer.
The writer's first visit went from 12.5 to 6.1 s, and the reader's from 10.5 to 4.9.

**Writing is still one bundle at a time,** with a sync and a round trip for each. 600 inventories over a link with a round trip of 40 ms take 24 s, whatever the processor does.
To end that, one request must carry many bundles, which changes the wire. That was not built.

## A large group at a box

I573 is unchanged, and nothing was built for it. [The bounds](bounds.md#the-roster) say what it takes: a letter that is sealed under an epoch's key, in which a carrier could no longer blank a revoked device's slot.
