# Attacks on the second design

Revocation, admins, summaries, expiry and the overlay were read by someone who had not written them, with one question for each
rule: who chooses its inputs? Each guess became a test before anything was changed.

| attack | before | fix |
|---|---|---|
| A removed member sends a restored node a pool, in a group of five | The listening ended, and it was sent the waiting message | A small group never makes a pool, so it takes none |
| The same with a pool or a claim, in a group of 41 | The same, with witnesses 200 ms away | Hearsay counts only after 4 s, or once four have been heard at first hand |
| Another node has a dead member's address, as after a new lease | Every member who restarted listened for over 60 s, and sent nothing: each hint began the failure detector's count anew | The listening counts an address as down once the path has found it usurped. 4.0 s |
| A member says ten times a second that someone new is missing, to 40 who each have a place | A message had not come after 60 s, since each claim put the sweep off by 250 ms | A claim never puts a sounding off. 30 ms |
| It makes itself gateway, and says that all the others of its place are missing | One node had not learned of its removal after 10 s, since it fetched nothing from the missing | A node fetches from anyone of its own place |
| The same in a group of 42, on 18 further seeds | On four, another's removal had not reached everyone after 10 s, since the ring left out the missing | Whoever of its place has answered a node is in its ring. 5.8 s at worst on 30 seeds |
| A member has a message kept under an epoch that nobody is in, and pushes the commit 560 s later | Others wrote under it, and a message that was to be kept 600 s was erased early | A head whose term has run for a span is worn |
| A member who is no admin leaves, in a past without its joins | Its guests lost their seats, the admin among them | Its own word does not count for that |
| It confirms a replacement again, after an admin has removed the heir | The heir was back | A notice is good for the heir's first seat only |
| An officer's thief makes a puppet a member's heir | After its removal it got no keys, but was owed every sealed message of that member's, for good | An heir who is out is heir only to revoked keys |
| It does so on a private branch, and invites a former member | That node gave out old keys, and kept the puppets, since it had once seen a witness record the loss | Heirs wait while a thief or a puppet stands, and a record excuses no later join |

What was not closed is in [the threat model](../docs/threat-model.md).

## Choices

- For the usurped address, the failure detector could have stopped forgiving. But a wiped node does not know whom to call, so one that was wrongly
  given up would never be found. Only the listening changed.
- Hearsay could be refused altogether. Then every member of a group of 500 would ask every other after a blackout, which is what the pool is there to prevent.
  With witnesses 200, 500 and 800 ms away each way the 4 s were enough; at 1,200 ms the forged pool won, and the forged claim did not.
- A record of a loss in an old past overturns joins just as a leave does. It was left alone, because an honest record is often made beside a puppet's join.

## Wrong guesses

- Labels that have leapt beyond what a restarted node accepts were expected to keep it fetching maps for ever. It cost less than twice a quiet group's air.
- A removed heir was expected to be given keys. The door had a check for that, though the shelves had none.
- No summary undid a removal at a node that has a seat. That was judged by reading, beside the tests that were there.
- The packed store's blocks hold nothing that a peer can shape but keys and values, and their pages are authenticated. No attack on them was found by reading.

## The disk that was filling at once

The app announced a filling disk on nodes that were seconds old. The forecast spread any fall over an hour at least and looked a week ahead,
so a fall of 0.6% of the free space was enough, which any download on a small disk gives. It now looks ahead seven times as far as its samples go back,
as it always did with a full day of them. The price is that nothing is announced in the first ten minutes of a new data folder.

## Fuzzing

The nonsense had every kind of frame, but its group had no organisation, so every notice was turned away at once. Nor did it make a replacement,
a reinstatement, a record of a loss, a time to keep messages, a pool that said anything, or a claim whose gateway exists. It does now, and the decoders take summaries and notices.

| target | at wire version 5 | at version 6 |
|---|--:|--:|
| `decoders` | 31,176,553 | 24,062,848 |
| `links` | 268,072 | 164,589 |
| `member` | 63,011 | 69,789 |
| `crowd` | 4,712 | 5,710 |

That is 55.8 million inputs in about 140 minutes of busy cores, and only 143,222 of them went into whole nodes, at some 30 a second. Both runs came before the last fixes.
The aim was 200 million, most of them into whole nodes, which would take over a month of one core.

No input made the core panic. Two stopped a fuzzer, and both were faults of its checks: a node that has been revoked is right to seal nothing, and a survey's paced soundings are no spinning.

## A stranger's echo that comes too soon

`a_stranger_who_echoes_for_a_dead_member_holds_up_no_start_and_no_message` went red in its group of 41. The listening and the musters were suspected, but a trace showed another cause.
The stranger's echo took 5 ms and members' acks 20 ms. So the least trip fell, the route then seemed to grow, and that is doubted for 20 s, in which a listener gives up nobody.

| Change | Until all have the message, in the group of 41 |
|---|---|
| An echo that undercuts the least trip by a quarter is not timed, if its peer has never answered and a hint of it has been in vain | 6.3 to 8.7 s on 13 of 16 seeds. 20 s on three, where the first echo was the quick one |
| Also, once that first echo proves vain, a route that is back at its old length is doubted for at most 2 s more | Those three take 7.5, 9.6 and 10.1 s. Of 16 new seeds, 14 take 6.3 to 9.0 s, and two 10.0 and 10.3 s |

So three of 32 seeds still just miss the ten seconds. In the one that was traced, the sender first dialled the dead member after 3.8 s, and a usurped address takes 6 s to tell.
Timing no quick echo of an unproven peer would be simpler, but changes every first survey, and was not tried. The other seeds were not run before the first change.
