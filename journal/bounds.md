# Bounding what is kept for good

Queues had bounds, and what a node keeps had none. In the tests of `hoarding.rs`, with the bounds switched off, a removed
member put 67 MB on every disk in 40 s, a member 102 MB, and a hung sync let 99 MB pile up in memory in 3 s. All were still
growing. [The threat model](../crates/tidewater-hostile/README.md#bounds) has the limits; this is why they have that shape.

Two things may not bend. A saved message is never lost, so nothing is deleted. And honest members must come to hold the
same, or a removal that comes after a flood in the ledger can't be taken by those who lack part of the flood.

## Options

These were weighed, not measured.

| option | why not |
|---|---|
| A cap for each author, applied to everything | The flooder gives each node a different part. They then differ for good, and refuse each other's removals. Repair also fills each answer with the same refused messages, and never gets to the honest ones behind them. |
| A validity limit that all compute alike, such as a sequence number | An author can sign any number of first updates, and a restored backup does so honestly. |
| Keeping the first so many updates by `(depth, ID)` | It converges, but junk of low depth would push out real removals. |
| A budget for each peer who brings things | An honest member who passes on a flood looks just like its source, and would be slowed when it matters. |
| One rate for every member's messages | The growth benchmark writes a million messages from three senders as fast as it can, and a bot may too. |
| Deleting a removed member's messages | They may be saved, and owed. |

**Chosen: everything is charged to its author, and turned away only at the door.** The door is the push, the author
itself, and people without a seat. What another member answers with is always taken. So honest nodes converge, and since
they are charged for it, every door soon shuts. A message is charged what it really made the node write, so a made-up
epoch costs its header and roster with no rule of its own. A member's ration grows with the free disk.

That leaves a member with a second key, who passes things on for itself. No rule that we found tells it from an honest
carrier until someone removes it. It meets the hard bounds: the disk's reserve, and the ledger's three steps. A node stops
adding at 32 MB, taking at 48, and taking the pasts of removals at 64. With one step, two honest joins at the limit would
refuse each other for ever. That member could as well have removed everyone, so it gains nothing new, and the node's other
groups go on.

Strangers can make any number of groups and keys, so no ration for each helps. What they can't make is the user's
attention. Groups that the user has never touched share one pool, and looking at a group takes it out.

## No compaction

*[Summaries](summaries.md) have since replaced this.*

A ledger is never compacted. Every join, removal and rename stays in it for as long as the group lasts, and every joiner
fetches them all. Who stands follows from the whole past of each update, and no epoch is ever final, so there is no point
that all members know to be settled. Compaction was not built or measured. A group that reaches 32 MB, some 30,000
updates, takes no more joins and says so; its members start a new one. Refreshes are not entries, so they don't count.

## Figures

| test | without the bound | with it |
|---|--:|--:|
| a removed member, a different message to each of three nodes | 67 MB and growing | 21 MB |
| the same under made-up names and epochs | 35 MB and growing | 22 MB |
| a member, on disks with 400 MB to spare | 102 MB and growing | 52 MB |
| 25 groups from a stranger | 87 MB | under 68 MB |

The rations are 12.6 and 33.6 MB. The rest is what the other two nodes had taken before repair had passed it on.

Honest runs stay far below them. The most that any ration was ever drawn on, simulated with seed 1:

| | a member's messages | a removed member's | updates |
|---|--:|--:|--:|
| long-split.toml | 0.32 MB | 0.65 MB | 0.06 MB |
| catch-up.toml | 0.48 MB | 0.003 MB | 0.28 MB |
| the ration | 33.6 MB or more | 12.6 MB | 4.2 MB |

## What else the reading found

- **17,000 runs from one sender hid every later sender's messages on that shelf from repair**, for good, since only the
  first 16,000 rows were listed. A long list is now cut short and put last.
- Early messages were all read into memory at a start, at a skipped gap, and when their gap closed. Showing them now pauses
  for the disk. Capping them was no cure: a backlog whose later run sorts first would never get to the earlier one.
- A commit could give the group an MLS extension of any size, which would outlast its author and be in every Welcome.
- The mDNS library keeps every record that anyone sends.
- Each page of a long ledger had the whole ledger built again. The test of a full ledger took over 60 s, and now 13 or less.
- Keys in frames, in rows and inside the Noise library were freed without being wiped. An allocator that wipes cost
  nothing that we could see: 7.3, 7.3 and 7.3 ms/s before and 7.3, 7.0 and 8.0 after, for 30 busy processes.

## Routes and tunnels through former members

[Paths](paths.md) have since replaced both.

- A duty cost a removed member one of its 50 a second, whatever it asked for. With small items for everyone, 1.0 MB from it
  made a group of eleven send 6.0 MB. Now each copy counts.
- One that claimed to reach an absent member was handed every new message for that member. It could not open them, but saw
  who wrote, when, and how much; and an honest one could not have carried them, having no key. That has stopped.
- It could have receipts signed and sent to others without limit. They now need room to spare, like its other requests.
- A route that it offers and then drops cuts nobody off: it is never taken as fresh, so the search goes on, and any
  member's word replaces it.
- Tunnels gave it nothing more. They are Noise links from end to end, with the same bounds as any.

Of 3,000 swarm seeds, 4 failed before these changes, and 3 of the same after.

## The fuzzer's two relaxed checks

- *Eight polls at one instant* is sound, since any finite number catches a loop. But neither it nor the stricter check
  before it could see the likeliest spin. A group always puts its deadline 100 µs ahead, so a timer that is never cleared
  wakes the node ten thousand times a second and passes both. A node that wants waking within a millisecond, a hundred
  steps in a row, now fails.
- *Putting a key package's version right before checking it* hid no forgery: the version is neither signed nor in the
  commit. But it was one line to refuse such a package, so the check is strict again.

The nonsense had also never contained `AskPieces` or `Likewise`, nor the links a malformed greeting. A test now fails if a
kind of frame is missing from it. With those changes, and over five builds, 83 million inputs broke nothing: 55.1 million for
the decoders, 27.3 million for MLS, 473,000 for the links and 422,000 for the whole node, which was still finding new paths.

## Under a flood

Two real nodes on loopback, one of them sent 50,000 datagrams a second for five seconds, three runs each, on a machine that was
overloaded by other work. The wait is from the send to the reader's event.

| junk | median | worst | peak memory |
|---|--:|--:|--:|
| random bytes | 6.9, 7.4, 7.0 ms | 15, 25, 25 ms | 18 MB, 36 KB more than before |
| replayed openings | 7.4, 9.5, 7.4 ms | 265, 238, 413 ms | 18 MB, 32 to 36 KB more |
| random bytes, 434cd75 | 6.9, 6.9, 2.0 ms | 15, 19, 17 ms | 19 MB, 32 to 36 KB more |
| replayed openings, 434cd75 | 7.1, 6.9, 3.1 ms | 341, 275, 338 ms | 19 MB, 32 to 180 KB more |

In the last three runs the kernel dropped an eighth of the openings before the node read them. The long waits are probably the flood's first second, when a whole second's allowance of handshakes is answered at once.

## Wrong guesses

- *A node's disk stops growing once its ration is spent.* Two of three went on for seconds, as repair brought them what the
  third had taken. The test now asks that all end level with the fullest, and that this one has not grown.
- *The victim's bytes show how much a removed member multiplies.* It handed the whole duty to one other member, and sent
  less than it got. The test counts the group's.
- *Never send a message to someone whom its epoch does not list.* The test of the read-key door needs that to happen, when a
  thief has a message that it already holds passed to an accomplice. The rule is now only about carrying.

## Events inside the reserve

Keys go on inside the reserve, and each epoch entered wrote an event and perhaps a roster, so a member who committed without
end could fill the disk after all. Reading the other writers showed two more that a peer can repeat for nothing: a schism that
comes and goes, and the word on a join that a commit keeps undoing.

One allowance for the whole node would be simplest, but the culprit would spend it, and the user would never see the word on the
removal that ends the attack. So each subject has eight events. After that the newest replaces the last in a row of its own, and
is emitted when there is room or the node restarts. An epoch's event names the change since the previous one, so it is not kept
but made afresh. While the disk has room none of this is reached.

## What testing the last claims found

- We had written that no peer reaches the 2,048 messages that wait for updates, since a former member gets 50 a second. With an
  accomplice whose removal vouches for the numbers it does, and the bound holds. With no sync between them they stop at 1,254: the list is
  one row that is rewritten for each, so the 16 MB that may wait for a sync fill first.
- `Entrust` is heeded from anyone in the ledger, with or without a seat. One from a removed member to each of 31 members made
  twenty messages cost 2.69 MB instead of 0.17. That is not fixed. Heeding only members would leave the attack to those who can be
  removed, but has not been tried on the meshes where a former member is the only bridge.

## An honest member who was called a flooder

A new leaf is free if its owner's commit lists it, and is otherwise charged to a ration of 32. The outside check has one member refresh 400 times in a row on a lossy link,
and that member was once named as flooding. A leaf that is fetched can overtake its commit, and is then charged although the commit follows. About a minute into two runs of 14 nodes,
each node had charged 9 to 36 leaves, of all members together, and taken some 230 free.

| option | |
|---|---|
| A larger ration | It only moves the limit, and lets a real flood shut the gates for longer. |
| Fetch leaves only from a member in the same epoch | It adds a round trip to every heal in which a refresh lost. Not tried. |
| Refund a leaf whenever its commit comes | Then an attacker can always send its next leaf first, and keep the gates shut at no cost. |
| **Each free leaf pays off one that was charged** | It keeps no state. Whoever commits over half of its refreshes in time is never named, and nobody saves up more than the 32. |

## What each bound does when it is reached

A stress test found four bounds that dropped things in silence. So we set a rule: **a bound refuses aloud, or what it drops comes again.**
A script listed about 200 constants that bound something, in the state's crates and the API, with the lines that use each. The link, the mesh and `group/files` were left out.
The first two tables were run. The rest is from reading those lines, and the code around the doubtful ones.

**Fixed**, each with a test that failed before:

| bound | what it did | now |
|---|---|---|
| 1,000 groups | Counted the user's own, and dropped invitations | Counts those never touched, warns, and the rest come when some are accepted |
| 8 pins | Dropped the first to come | 16 by rank, and the rest wait |
| 8 roll calls; 25 queries a second | Forgot whom it had asked; the first to be polled took all | One queue, and no call is forgotten within 20 s |
| 16 MB of files in a bag; 256 asked for | No inventory asked for the next; always the same 256 | A file that has come causes one; a random 256 (that part has no test) |
| 64 invitations by mail | The first were never read again | They are, at the next visit with room |
| 64 correspondents | A roll call forgot the others | They only bound the planning. 500 more inventories of up to 64 KB are kept |
| 64 handovers; 1,000 corrections | A withdrawal was not told to a handover's readers | No bound; read in pages |
| 256 spare keys | A key on the disk was not heeded | No bound, as for the handovers themselves |
| 16 KB of keepsake | Accepted groups pushed out blocks and deletions | Those go first, and come back as requests |

A map read 2,000 markers (I574). It is now read in pages, with no end.

**Neither, but what is dropped is only a detail, or the safe side.** None has a test.

| bound | beyond it |
|---|---|
| `MOST_MARKED_EPOCHS`, `MOST_DEFERRED`, `MOST_RUNS_SEEN`, `MOST_APPEALED_TO` | The message is shown, with a mark that it may not deserve |
| `ENDS_FOLLOWED` | An old order's fate is shown as unknown |
| `MOST_BYGONE_RUNS` | A deleted message is shown again after a new invitation |
| `MOST_KEEPSAKE_BYTES`, `MOST_LONE_REMOVALS`, `GROUPS_IN_PAPERS` | After a lost disk, the oldest of some 400 blocks and deletions, or of 32 lone removals, is forgotten |
| `SHELVES_LISTED`, `MOST_INVENTORY_BYTES` | Messages over 8,192 epochs old cross only by a link |
| `MOST_NAMES`, `FORMERS_REMEMBERED`, `MOST_REPORTS`, `MOST_UPTIME_SPANS` | The oldest name, former member, report or run is no longer told apart |
| `MOST_TALLIES`, `MOST_OVERTAKEN`, `MOST_SHARED`, `MOST_WORDS`, `MOST_MOVED`, `MOST_ORDERS`, `LINE_CHARS` | A page of the app lacks a count or a hint that the roll call has; a search of handed messages gives the last 50, and one of over 16 words finds more |
| `MOST_ADDRESSES`, `MOST_RELAYS`, `STEWARDS`, `MOST_OUSTED_NAMED`, `MOST_ENROLMENT_CHARS` | One of several ways to the same end is missing |
| `HANDOVERS_FOLLOWED`, `MOST_MESSAGES_OF_A_FILE`, `MOST_LIVES` | These are the files', and were not traced. The last is I272 |

**Refuses aloud**, by an error, a shortage or a question: `MAX_MEMBERS`, `MAX_NAME_CHARACTERS`, `MAX_TEXT_BYTES`, `MAX_MENTIONS`, `MAX_RETRY_KEY_BYTES`, `MAX_EXTENSION_BYTES`,
`MAX_FILE_BYTES`, `MAX_FILE_NAME_BYTES`, `MAX_PREVIEW_BYTES`, `MAX_UPLOAD_BYTES`, `MAX_BODY_BYTES`, `MAX_BRIEF_BYTES`, `MAX_HANDOVER_READERS`, `MAX_QUOTES`, `MAX_HOURS`, `MAX_SHARING_HOURS`,
`MAX_MARKERS`, `MAX_REPLACED`, `MOST_HEADING_CHARS`, the logbook's `MOST_BYTES`, `MOST_GATHERINGS`, `MOST_UNSAVED`, `MOST_CARRIERS`, `MOST_NOTICES_EACH`, `MOST_LEDGER_WEIGHT`, `MOST_REQUEST_BYTES`,
`MOST_UNTOUCHED_WEIGHT`, `MOST_UNTOUCHED_HELD`, `KEPT_FROM_UNTOUCHED`, `KEPT_FROM_FILES`, and the accepted members of `REMEMBERED_LEDGERS`, about whom the user is asked again.

**Comes again:**

| by | bounds |
|---|---|
| The next hello or pull | `MOST_UNTOUCHED_GROUPS`, `MOST_UNTOUCHED_GATHERED`, `MOST_HELD_FRAMES`, `MOST_HELD_FACTS`, `MOST_UNSYNCED_BYTES`, `MOST_COMMIT_BYTES`, `CARRIED_BYTES`, `MOST_NAMESAKES`, `MOST_QUEUED_HEIGHTS`, `MOST_SHELVES_PULLED`, `MOST_SHELVES_WANTED`, `MOST_LEDGER_FETCHES`, `MOST_HEADS_SHOWN`, `MOST_UNNAMED_READERS`, `MOST_UNTOLD`, `UNTOLD_WEIGHT`, `LATEST_URGENT`, `LAST_SCREEN`, `LATEST_RUNS`, `RECENT_MESSAGES`, `HISTORY_HANDED_ON`, `PUSHED_NOTICES`, `NOTICE_PAGE`, `MOST_OLD_KEYS`, `MOST_FORERUNNERS` |
| Being repeated until it is noted | `MOST_RECEIPTS`, `WORDS_PER_FRAME`, `MOST_STALLED`, `MOST_KEEPSAKES`, `MOST_OPEN_HEALTH_QUESTIONS`, `MOST_OFFERS` |
| The next turn or page | `MARKS_AT_ONCE`, `RETURNERS_AT_ONCE`, `MOST_FOLLOWERS`, `MOST_REQUESTS`, `ERASED_AT_ONCE`, `ROWS_PER_VISIT`, `ROWS_PER_READ`, `PAGE`, `MAX_LIMIT`, `ENOUGH`, `MOST_READ`, `HALF_PAGE`, `MOST_PINNED`, `EVENTS_PER_CALL`, `EVENTS_PER_COMMIT`, `MOST_ASKED`, `MAIL_PIECE_BYTES`, `MESSAGES_ENCLOSED`, `FULL_BUNDLE_BYTES`, `MOST_FILES_PUT_OFF`, `FETCHES_REMEMBERED` |
| The next inventory | The postage, `FILES_LISTED`, `APPEALS_MAILED`, `MOST_MAIL_KEYS`, `LEDGER_TAIL_BYTES`, `MOST_LYING` |
| Asking others, or later | `FIRST_GUESTS`, `OUTSIDERS_GREETED`, `RIVALS_TOLD`, `HOLDERS_ASKED`, `ASKED_FOR_A_RETRY`, `PAST_LEADS`, `CONTACTS`, `MOST_CALLERS`, `MOST_WALKED`, `CLOCKS_COMPARED`, `DEPUTIES`, `MOST_DRAWERS_TRIED` |
| The disk, or working it out anew | `RECENT_EPOCHS`, `OPEN_SHELVES`, `MOST_BLOCKS`, `MOST_TRACES`, `MOST_CHECKED_CERTIFICATES`, `MOST_TOLD`, `PIN_EPOCHS_REMEMBERED`, `REMEMBERED_LEDGERS` |

**Only made-up input reaches**, or more lost disks in a row than anyone has: `MOST_HEADS`, `MOST_LANDMARKS`, `MOST_JOINS_TRIED`, `MOST_RECALLS`, `MOST_FOREBEARS`, `MOST_UNDONE`, `MOST_ENDED`, `MOST_FOLDED_REMOVALS`, `MOST_STRANGERS`,
`MOST_FOREIGN_LOSSES`, `MOST_DEEDS_OF_A_REQUEST`, `MOST_UNTOUCHED_SUMMARY_BYTES`, `MOST_FORMERS_AWAITED`, `MOST_HIDDEN_NAMED`, `MOST_RUNS_LISTED`, `MOST_RANGES_LISTED`, `MOST_PREDECESSORS`, `MOST_CLOCK_LEAP`, `MOST_HEARD_CLOCK`,
`MOST_ENCLOSURES`, `MAX_BUNDLE_BYTES`, `MAX_SLOTS`, `CARDS_REMEMBERED`, `RUNS_REMEMBERED`, `MOST_MARKS` and `MARKS_TRACED`.

We first guessed that not counting touched groups would bring a wiped founder all of its own, by the keepsake. It stayed at 1,000, with none marked as accepted. So a group that the node's own key founded takes no place either.

## A box for a large group

Every member sleeps, wakes in turn beside the box, and says a word. Every tenth refreshes its keys. These are the most bytes that the box sent to one of them,
divided by the members, in the first round and the second (`round` in `mail/crowds.rs`, simulated, one seed):

| | 20 members | 40 | 80 |
|---|-:|-:|-:|
| 0.3.0's way | not kept | 26,600; 13,800 | 51,500; 29,700 |
| Own slot only, one piece of news for all who lack the same, and the last inventory speaks for unknown readers until this node writes | 6,200; 3,900 | 10,400; 5,900 | not run |
| That inventory also speaks for those whom this node has not written to yet | 4,500; 4,700 | 6,300; 6,300 | 8,400; 8,500 |

The three changes of the second row were not measured apart. By their sizes, the slots are 162 bytes for each member of the group, and the ledger with its leaves 320.

- **The ledger** was the report's guess, and is half of it. A writer's inventory comes last, so the next writer takes it that all its news lies there. That holds only for readers of whom it has no inventory:
  otherwise one member who lies, or whose ledger a reader refuses, could keep a reader short for good by always coming first. A reader with no leaf still gets a copy from each writer, since it could never say what it lacks.
- **The slots** were the other half. A carrier could strip them, but the reader can ask for two spans, which changes no frame.
- **Copies that were left at once.** With all that, 70 real processes still fetched 3.1 MB. They had been told of their box in the same second, so each had left the ledger before any inventory lay there, and the
  simulation had no such start. No writer can avoid that. So a bundle of news has four bytes in its salt that stand for its writer's ledger, leaves and notices, and a reader with the same passes it over.
  By itself that took 24 simulated writers from 10,800 bytes each to 2,800, and the last of those 70 processes from 3,149 KB to 650 (one run each, in the dev profile).
- **What is left** is 32 bytes for each member in the roster of each bundle of goods, about 18 in each inventory, and 4 in each cover. The roster could go where another letter has it, but a bundle would then no longer stand alone when a
  courier drops the rest. The inventories are what a roll call is made of. To end the square, a writer would have to say only what has changed since the inventory before its own.

### The roster

A bundle of goods now leaves out its roster if that is just who stands in the writer's ledger, and no reader is taken to lack an update. A reader who does lack one can't open it, says so in its inventory, and is then written both.
With 40 members that took each message from 6,300 bytes to 5,190 in the first round and 5,120 in the second. It is 3,640 with 16 members and 6,230 with 48, so **the square is still there** (I573).

It can't go while each letter has a slot for each reader. Two covers are 8 bytes for each member, an inventory's leaves 3, and what it holds about 15 for each member who has written.
A stick for 200 has three letters of 85 bytes for each reader, which is 51 KB before any news, and the ledger for all who have sent no inventory. That was not changed.
To end both, a letter would be sealed under an epoch's key for those who are known to have it, and an inventory would say only what differs from the one before.
That is another format, in which a carrier can't blank a revoked device's slot. It was not built.

## Uploads

An upload was in memory four times over: as JSON, as a string, decoded, and sealed. Any number were read at once.

| option | |
|---|---|
| Seal each block as it comes | The key follows from all of the bytes, so that a retry has the same one, and the retry key may come last in the JSON |
| Spool it to the disk under a passing key | Not built. It writes each file twice, and a node in a browser has no such place |
| **One buffer for each, and two of the longest at a time** | Chosen. The rest wait unread in their sockets. One of up to 1 MiB waits for none, and one that stalls for 120 s is given up |

36 uploads of 10 MiB at once, to a node that is alone in its group, in the dev profile on a busy machine, old and new in turn:

| | peak, MB | held just after, MB | seconds |
|---|---|---|---|
| before | 922; 951; 1,116 | 542; 489; 636 | 5.8; 3.5; 5.4 |
| after | 77; 67; 65 | 38; 67; 42 | 4.9; 6.0; 6.4 |

The node has 36 to 41 MB before the first. So they may take a little longer, and two slow phones with large files hold up a third. A download is still whole in memory.
