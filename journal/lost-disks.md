# What a lost disk has forgotten

**Problem.** A restored or wiped node lacks a row, and acted as if the thing had never happened. Twelve open bugs had that cause: I481, I343, I482, I347, I330, I310, I302, I460, I462, I502, I28 and K10. Each earlier fix had added a guess, such as a wait of 180 s.
The rule now: replay what was lost or work it out, and wait until then. Only a user's tap ends such a wait early.

## The box

It withheld all old mail, removals too. [A mark in the salt](bugs/bug-a-restored-box-hides-a-removal.md) now lets out what has no key. A reply that says "withheld" was the other option. The visitor would then hold its drafts for as long as the box has no colleague, so it was not built.

## Removals

| option | outcome |
|---|---|
| Name the seat, and ask (0.3.0) | The question ends with the seat, and a guest can give the next (I482) |
| Sign the removal anew | Not built. It would be concurrent with the user's own later invitation, and keep that person out |
| Keep only the signed removal | Not built. One renaming before it, on the lost disk alone, and it links to nothing |
| Keep the ledger's last 1,500 bytes, and take them as soon as they come | Built, and failed `nobody_is_asked_about_a_lone_removal_whose_person_was_added_again`. An old copy put the person out, that ended the listening, and a message was sealed before their later seat had come |
| **The same, taken when the listening ends** | Chosen. If the person is off, it costs the tap that passes them over, as it did |

The question stays for 0.3.0's copies, and for a removal that follows more lost updates than fit. It now covers guests too. So this is not shorter than what it replaced, as had been hoped.

Each group [waits for the keepsake](bugs/bug-a-restore-undid-a-lone-removal.md).

## Retries

| option | outcome |
|---|---|
| Ask two holders for each keyed draft, and seal after 180 s (0.3.0) | A round trip each: five a minute at 9.6 kbit/s. It judged holders by counts, and leaked after the 180 s |
| Say `busy` to a retry until the history is back | Not built for members. No client shows why it waits, so nobody could tap, and a script that works today would fail |
| Put the node's life in the key | Not built. A page that is open across the loss makes a key of the old life |
| **`first_try` in the request. Any other keyed draft waits** | Chosen. Twenty first tries behind a backlog at 64 kbit/s are sealed within a second |

So at first a program that never says `first_try` waited for all of its own history, and so did all that was written behind its draft (I460). The gap is on the disk, so a restart does not end it.
A node that is out has no draft to hold, and says `busy` until it is level with a member who has been there as long as itself.

A keyed removal's request has an ID that follows from the key. The signed removal already had a list of requests, so a retry finds it in the ledger. A join has no such list, and is still done twice (K10).

### Asking again

0.3.0 asked too, and failed by guessing from counts who could answer for everything. A holder can know that. A sender's messages are numbered within runs, and one that some reader has missed is named by a later envelope.
So a holder has had all if each run that it knows of is unbroken from 1 to the last that any envelope names.

| option | outcome |
|---|---|
| Fetch a print of every lost message | Not built. It grows with the history, and must be proved whole in the same way |
| Take the word of the eldest member | Not built. After a split the eldest may never have been listed with the sender |
| Only a holder who has had all answers | Not enough: there is none once a founder has written before anyone joined, or a shift has changed |
| **That, or everyone who may still give something denies it** | Chosen. These are the two ways in which the gap itself ends, so a draft goes no less safely than if it had waited |

"Everyone" has to include a leaver from whom the backlog is coming. Without that, later joiners alone would clear a retry, which the wait did not.
One question has 64 drafts. If a holder has the message, that is fetched by name, and takes the draft's place.

### What no design tells apart

A retry is still sealed anew if the user passes over all holders, or all have left and are silent (I310). The node has a key that it does not know, and a gap that nobody in reach can fill.
In one story a silent device holds that key's message. In the other the missing messages have expired or are on no disk, and the key is new. Nothing that reaches the node differs.
It could wait for former members as it does for members. But in a group with expiry nearly every wiped node has such a gap, and most groups have a silent leaver, so every unattended program would stop until a tap. That was not built.

## A handover's remainder

After a lost disk the remainder could be worked out as all that the node's own handovers do not quote. But that has what a client had left out on purpose, and `remainder_of` would share it (I28).
So the handover has to say what was left out, to its sharer alone.

| where | |
|---|---|
| In the settings backup | Not built. It leaves late, and has 16 KB for everything |
| In the handover's message | Not built. With 100 readers there is room for some 60 IDs |
| In its file, worked out from the log | Not built. The file is part of the message's ID, so a retry after a lost disk would be another message |
| **In its file, worked out from the request** | Chosen. A plan has `offered`, which the client posts back. What is offered and not shared is sealed for the sharer, padded to 32 IDs |

A note names the handover whose remainder it is, so each is short. If one of that chain has expired the node goes by the log, less what the rest have settled: to offer all would offer what the expired one had left out.
Only a node that has lost a disk opens notes. It answers `file_not_here` until the handover's file is back.

## A deleted group

The counts of what was deleted can come after the messages: a backup has those in its log already. The deletion is then done again, up to the first text that the counts do not cover.
That needs no new kind of event, since clients and the app's index already forget a group up to a cursor. Until the counts come, a backup from before a deletion is the same disk as one whose user has deleted nothing (I330).

## Random stories

`forgetting_swarm` draws keyed messages, a keyed removal, a lone removal with guests, and a deletion, then a wipe or a restore on a thin link, a split and a restart.
Seeds 0 to 199 pass. It was written after the fixes, and uses `first_try`, so it has not run without them.

The drill's swarm uses no retry keys. With `swarm --seeds 300 --max-members 60`, the same nine seeds fail with and without these changes.
