# SOS: what a call for help is made of

## The problem

A call for help took six taps, went to one group, stayed off the map, and was hidden by a later order. Its sender was not told that anyone had seen it.
It has to leave before there is a position, stay until someone closes it, and reach whoever joins later, also when the caller's phone has died.
It may have no rule of its own for keeping or for time.

## The options

| built from | why not, or why |
|---|---|
| An urgent order with a marker, and answers to that order | A marker needs a position. Joiners get markers only by a user's handover, and can't answer an order that did not ask them. A tap reaches only the order's sender, so two boats would both set out, or neither |
| The same, repeated by the caller's node for each joiner | The caller's device is the likeliest to be dead |
| The brief's pins | One is current at a time, and a second call would replace the first |
| Positions as the map's fixes | Those don't go by mail, wait for a round of questions, and in a group of 500 come every 17 minutes. A sharing would have to be ended at the closing |
| **One more kind of urgent message, passed on as the brief is** | It has the gate, the order, the marks, mail and expiry of any message. The turns of `joiners.rs` do the rest |

So it is in the present state beside markers and answers, and is drawn and exported with the markers, but is not made of their extensions.

## The rule

What its messages say is merged, so their order makes no difference, and a closing is final. A member sends a copy while some seat was not sent the last position or a responder,
and a closing while someone who may have read that it is open was not sent one. That one rule serves a joiner, a returner, and a joiner on the far side of a split.

- **A copy can be later than the closing,** and so expire later. A node keeps the note of a closing while any message of the call is left, and then owes it anew.
- **Only the caller is in all of its groups,** so its node closes the others. Any member who is in two could, but would have told one group what was done in another.
- **Another's word that someone has called does not have them followed.** Without that, any member could have had a colleague's node send its position.
- **Positions are messages,** one a minute for someone who moves and one in ten for someone who doesn't. An age is by the caller's clock, but never less than the time since the message came.

## The random tester

`sos_swarm` draws 80 steps among seven nodes: calls, positions, answers, closings, leaves, joins, splits, restarts, wipes and restores, and on odd seeds changes of the time to keep.

Its first judge allowed three minutes for members to erase the same message, and 3 of the seeds 66000 to 66299 failed it, all with expiry and a long split.
Each member erases by its own count of time. The second judge left out any call of which one member had erased an epoch that another still held, which excused too much.
Now such a call is only put off: the run goes on until all agree on it, and fails if they never do. Meanwhile nobody may show a call of which anyone keeps a closing.

Of the seeds 67000 to 67399, one failed: a caller came back with a call that had crossed their removal, and had counted for nobody else. Reading that showed a worse fault, since their next call would have been taken for
the same, and not sent. A call from an earlier seat now stands for no new one. Since the ledger has cuts, such a call is marked at its caller too. With those, all of the seeds 68000 to 68399 pass, and 330 of them end with a call open.

## A second call

[A trial](trying-alarms.md) showed that a second hold was taken for a retry of the first. So a closing that the caller had not heard ended it, and whoever had silenced the first heard nothing.

| option | why not, or why |
|---|---|
| The same ID with a serial, and a closing that names the serial that it has seen | A closing would no longer be final, and the notes, the copies and the silencing would each need the serial |
| Leave both open, and show them as one | A caller in a panic makes ten, each followed and passed on. Which is the latest would go by a clock |
| **A new ID, and then the silent closing that exists, for the old** | Nothing new on the wire. A retry is told by a retry key, as for any command |

The new call has the old position with its true age, and no responders: "Eva is responding" may be an hour old. The price is that a responder is rung and asked again.

## The caller's own record

All that a caller knew of their call was in its messages. So it left their screen when those were handed back, marked or erased, and nothing sent it to a later group.
One row now has the last call's name, and the seats that it has gone to. While no group has the call it has *lapsed*, and rings its caller. The node does not send it again by itself, since a backup may be weeks old.
For that reason too, only the life that raised a call takes it to new groups. A first design took any open call for the user's own. But as history comes back after a lost disk, every old call is open for a moment.

## Reached, and heard

A hello says whether its group is a request, but a caller has hellos from few members, and the receipt can come first. So the reader leaves an SOS out of its receipts until it has accepted, and the caller goes on asking, as for any unsaved message.

## What is left

- **Where messages expire, so does an SOS with no news,** until [the second design](sos-as-one-object.md). A holder could renew it. But then one who had missed the closing, and came back after that had expired, would ring everyone, for ever.
- **It shares its class on the air with urgent messages,** behind the keys that are needed to read it. It passes a full outbox and a full disk, but not the send gate: a position must not go to someone who has been removed.
- **A box can't tell that a bundle has one.** It is written and handed in first, but is fetched after what lay there before.
- **A reader's age is too low** if the caller's clock is ahead and the message was long on its way.
- A browser gives positions only while the app is on the screen.
