# The station's log

**The problem.** A communications lead could not hand in an ICS 309. The export had one whole group, in UTC by the sender's clock, with today's names and no acknowledgements. No event had a time.
On 100,000 messages `read` took 4.9 s, `read --follow` reached the present after 5.9 s, and the first call to the app's index took 12 s.

## When it arrived

| option | |
|---|---|
| A field in the event's row | Rows can't gain fields, and old ones are not rewritten. |
| A row for each second, saying which cursor it began at | No byte in the event. But each reading needs a second look-up, and the times would outlast expiry. |
| **A variant that wraps the row: `Logged::At`** | Six bytes an event. It goes when the event does, and an old event simply lacks it, which reads as *unknown*. |

An acknowledgement's time is in its own row as well, so an order's line needs no search for later events. It is when the word arrived: a receipt has no time, and a reader's clock is not to be trusted.

A message that was offered ahead has a second event when its turn comes. Its arrival is the first one's, which may lie before the period. So the log searches twice: by time, and then by ID
for those that were sent outside the period or are marked, and for those that are answered from inside it.

## Finding a shift

| option | |
|---|---|
| The app's index | It would have to be built first, 10 s for 100,000 messages, on nodes that are only used from the command line and have none. |
| Bisect the log by time | Clocks are set back, old events have no time, and a message belongs to the shift that it was sent in too. |
| A row for each message, by time | A write more for each message on the main path, and another to erase. |
| **An outline of each 128 events** | One row: their groups, clusters of their times, and four bytes of each ID. A search reads the outlines, and then only the slices that may match. |

Reading is the cost: about 30 µs a message, spread over the store's blocks, the cipher and the ID's hash, with nothing above 8% in a profile. With outlines a shift of 1,000 among 100,000 takes
32 ms, against 2.9 s for all of it, and the last 20 take 4 ms. The times are clusters and not one range, since a single clock in 1970 would make every slice match every period.

Outlines are a cache. The open one is in memory, so a crash leaves a gap; erasing an event erases its outline, so that no time or scrap of an ID outlasts expiry; and an earlier release wrote none.
One rule serves all three: a search that meets a gap reads it and outlines it. The node runs an empty search at each start. A `read --last` in the very moment after an upgrade of 100,000 messages waited 2.3 s, and the next 14 ms.

Joins of the first release have no time at all. Placing them between their neighbours' times would be a guess, so they are listed, as unknown, in any period that begins before the upgrade.

## The name of then

| option | fails when |
|---|---|
| The name that the reader knew when the message arrived | After a split the ledger comes first, so all messages get the new name. And a push can overtake the update. |
| The name inside the message | It costs every message bytes, and a retry after a rename would have another ID. |
| A message that announces the rename | Programs and unread counts would take it for a message. |
| Compare the message's time with the profile's version, which is a time | Both are whole seconds. Writing and renaming in one second gives a tie, and a version runs ahead of the clock after quick changes. Each tie-break that was thought through was wrong either with a split or without one. |
| **That, and the sender leaves no tie** | A new name's version lies above the steady clock of each of its groups, which is then raised to it. It holds under any wall clock, and nothing more goes on the wire. |

The ledger has the profiles until it is folded, so the names of whoever has had several are also kept in a row. Anyone can claim any earlier name, so the present one is always given too, and a lookalike gets its tag.

## Smaller choices

- **Marks are in the store,** and not in the app's index. So they outlast any rebuild, work without the app, and are erased with their messages.
- **The page is made by the node,** once, for all three ways in. The app may not turn a string into markup, so it opens the page in a tab. That inherits the app's policy, which therefore allows the page's style by its hash.
  The first layout had a column for acknowledgements. Printed, it left the message a tenth of the width, and 37 lines took eight pages. They now stand under the text.
- **A position** is two numeric columns in the log. In the export it keeps its one cell and loses the apostrophe, since the node wrote it and it holds only digits.
- **The export keeps its six columns,** and what is new goes into its notes.
- **`read --follow`** begins 1,000 messages from the end, since no reading of everything can be quick. With `--json` it begins at the start as before.

## Before the user asks

The app's index was built only when the app asked, so its first page on 100,000 messages took 7,765 ms. It now follows the log once that is 4,096 events ahead, and is closed again if no app is open: 161 ms, and 264 on a million.
Following each event was not tried. It would cost every node a second database write for each message.

A search's sieve is only in memory, since a short text could be guessed from it after it was erased. It is now filled from when the app is opened, at 40 bytes a message and not 100, for a million and not 200,000.
A search for a rare word in those first seconds still waits for it. Filling it at each start would cost that memory on nodes whose app is never opened. [It is now kept in the index](large-lists.md#the-first-search).

The figures before that, on a quieter machine:

| | 100 messages | 100,000 |
|---|--:|--:|
| A shift's log by the API, as CSV. JSON and the page are alike | 4, 4 | 32, 36 |
| The same at the command line | 10, 13 | 42, 48 |
| The same in the app, from the tap to the saved file (three runs, three nodes) | 81, 83 | 239, 251 |
| The same, to the page drawn in a new tab and closed again | 300, 328 | 639, 771 |
| The last 20 by the API | 2, 3 | 4, 4 |
| `read --last 20` | 8, 9 | 11, 12 |
| `read --since`, a shift | 10, 11 | 52, 57 |
| `read --follow`, to the present | 12, 14 | 79, 85 |
| `read`, all | 12, 12 | 4,465, 4,762 |
| The log of it all, at the command line | 10, 14 | 2,884, 3,446 |
| The export by the API | 4, 6 | 2,634, 3,327 |
| Its first run, which builds the app's index | 34 | 9,816 |
| The export in the app (one run) | 220 | 2,796 |
