# Bounding what is kept for good

Queues had bounds, and what a node keeps had none. In the tests of `hoarding.rs`, with the bounds switched off, a removed
member put 67 MB on every disk in 40 s, a member 102 MB, and a hung sync let 99 MB pile up in memory in 3 s. All were still
growing. [The threat model](../docs/threat-model.md#bounds) has the limits; this is why they have that shape.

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
