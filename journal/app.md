# The app

All figures are from a machine with 32 cores that other builds kept at a load of 10 to 150, so the
times are noisy, and mostly too long.

## A log in arrival order, and a screen in causal order

The node has one event log. A screen wants one conversation, in causal order, from any point, with
counts and search. The app's server side projects the log into a second SQLCipher file, and only
when a page asks, so the thousand nodes of a drill pay nothing. We did not build the two
alternatives: the same tables inside the core would put them in every node's write path, and
replaying the log in the browser would move all of it at each reload.

The price is the first opening after a long time. `web/tests/long-conversation.bench.js` sends
100,000 messages between real nodes and drives Chromium at 360 px. Both of its full runs:

| | first run | after the change to drawing |
|---|---|---|
| first opening, which builds the index | 10.2 s | 7.0 s |
| reloading | 1,114 ms | 263 ms |
| opening at the first unread message | 533 ms | 166 ms |
| frames while scrolling 6,000 px/s, p50 / p99 / worst | 17 / 67 / 150 ms | 17 / 17 / 17 ms |
| the same with the CPU slowed four times | 50 / 333 / 1,017 ms | 17 / 133 / 150 ms |
| jumping to the end, which marks 100,000 read | 2.6 s | 1.3 s |
| searching for words / for two letters that are nowhere | 18 to 97 / 132 ms | 10 to 16 / 83 ms |
| exporting | 1.7 s | 0.8 s |
| elements in the page | 1,672 | 1,672 |

Most of the difference is the machine's load, since only the frames were worked on. At first every
refresh drew all 160 entries again; now only those that changed. At 5,000 messages, under like load
and with the slowed CPU, that took the p99 from 367 to 683 ms (three runs) to 283 ms (one run). A
slow phone will still drop frames in a fast fling.

The index alone, at 100,000 messages of 3 to 22 words:

- A page takes 0.4 ms. Counting the unread rows took 43 ms even with a partial index, and the page
  asks after every event, so the count is kept as a tally: 0.6 ms for the whole summary.
- FTS5's word tokenizer built in 4.2 s and 87 MB; trigrams in 5.6 s and 105 MB. We took trigrams,
  because Chinese, Japanese and Thai have no spaces, and parts of words are what people remember.
  A search for one or two characters has to scan: 47 ms.

## One read mark is not enough

After a heal, the other side's messages land far above what has been read, where a single mark
would call them read. So each message has a flag. One that lands more than one tick of the clock
above the mark is *late*, and stays unread until it has itself been in view. For the same reason
the timeline stops following the end rather than carry a new message off the top unseen.

## Events are hints

The page never applies an event to its state. It asks again, at most ten times a second, and every
two seconds anyway. Scrolling, jumping, news and a restart of the node are then one code path. A
mistake on the way: a command waited for the refreshes to *stop*, which in a busy group is never.

## Wrong guesses about what the node tells

The first runs against real nodes found three places where the app said what was not so.

- We assumed an event for each new holder of a message. In groups of three or more there is none
  until it is saved, so "Sent, no one has it yet" stood under messages that someone had. A page now
  asks the node about its unsaved messages, and the words are "not yet confirmed".
- "You added Drone 1", a greeting, and Drone 1 could never read it (2 of 10 runs). A join soon after
  another commit waits a moment, and the greeting was sealed first. The page's outbox now waits up
  to three seconds for the user's own joins.
- "5 of 5 members in reach" stood for 18 to 40 s after a split (12 of 16 runs), at a node that only
  listened. We guessed that it had not tried them, and added `Node::watch`, which pings a few silent
  members while a page shows their group. With it the node found them lost in two seconds, and the
  count stayed wrong: neighbours' old word that they reached them still counted. It takes both the
  pings and routes that are confirmed afresh.

A later one: we assumed that a joiner is told that it is a member before it is shown a message. On a
busy machine the message came first in 20 of 48 private conversations, and the list of groups showed
"You are a member." in its place. The list now looks past that notice.

## Libraries

Preact and htm, 17 KB together, need no build step and never parse a value as markup. The page's
policy also has the browser refuse any string as HTML. htm drops white space around a line break,
which ran words together once a formatter had wrapped the templates, so `ui.js` folds it first.

To read a picture of a card (610 characters), we tried two decoders on 54 made-up photographs, with
3 to 8 pixels a module, turned, skewed, blurred and noisy. `qr` read 39 and jsQR read 3. No real
camera was tried.
